# A conflict was acknowledged after a file of labels was restored

**Found by.** The outside test of the operator's tools.

**How it showed.** With the bucket whole again, a second value for a stored sample got 204, and was never shown.

**Cause.** A file that has been lost keeps its end in time, and the search for a series' earlier ids left such files out. Nor was that search made,
since no mark said that those series had been forgotten.

**Fix.** Samples up to such a file's end are searched for, and the search tries every file. If one cannot be read, what was found serves only the
write that asked, so a restoration counts at once.

**Test.** `losses::labels_that_are_back_reveal_repeats_and_conflicts_again`, under the same owner and a new one. It failed before the fix.

**Cost.** While the file is missing, each write of samples from before its end searches the labels again.
