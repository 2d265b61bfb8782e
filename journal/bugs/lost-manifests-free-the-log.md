# A live writer trimmed the log of a database without manifests

Found by the outside test of the core. It is `keep_unpinning`'s side of [the deletion of a dead writer's log](lost-manifests-log-deleted.md),
with the same cause and fix, and is the second case of the same test.
