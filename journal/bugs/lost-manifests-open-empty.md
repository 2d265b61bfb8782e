# A database without manifests opened as new

**Found by** the outside test of the operator's tools.

**How it showed.** Manifest and spare were lost before the first flush, or the whole folder after it. Queries succeeded with none of
the records, and `fsck` was clean.

**Cause.** The only signs that a manifest had existed were a subfolder and an earlier dormancy. In format 1 the log was such a
subfolder, and format 2 moved it to `writer/`. The opening, `fsck` and `accept-loss` each had their own version of the rule. A claim
that lost its swap read the manifest again with no rule at all.

**Fix.** `Stored::load` alone decides, and needs the least version that the map knows. An owner writes `opened/once` beside its first
spare, before it acknowledges anything, so there is a subfolder again. Heartbeats [carry the spare's version into the
map](older-manifest-accepted-silently.md), which covers the loss of the folder.

**Test.** `sim::lost_manifests::a_database_without_files_is_not_taken_for_new` fails without it.

**Cost.** One PUT at a database's first opening, in parallel with the spare's. The loss of a whole folder is still unnoticed
if the whole cluster died within 3 s of the database's first opening.

Acknowledging nothing until the map has the version would close that window, but would add a write of the map to every first opening, and
would wait for ever under a coordinator of 0.2.
