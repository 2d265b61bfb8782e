# With both copies of a base lost, the only cure discarded the whole database

**Found by** an outside test of the operator's tools.

**How it showed.** Both copies of the base of a list of lines' files were deleted. Every query failed by that name, and `accept-loss` of it got 503 for good. `accept-loss` of the sound manifest worked, and gave up
the samples too. It did so even when the spare manifest was from before the base, and had every line.

**Cause.** The command loaded the manifest before it looked at any file, and took one that it could not load whole for absent.

**Fix.** It takes a base's name. An owner that has the database open writes its lists anew. Otherwise, if the spare is whole, the command deletes the manifest, and the next owner restores that. Failing that it empties only
the signal whose base is lost, and keeps the others with their logs.

**Test.** The three in `sim::bases` were seen to fail without it. The outside test's two cases now pass.

**Cost.** The signal's files go although they are sound, and so do those that were listed since the base: samples and spans cannot be read without the earlier files that they build on.

**Rejected.** Using the spare unasked. A base also goes when a manifest has moved on, so a slow reader would take a sound manifest for a damaged one.
