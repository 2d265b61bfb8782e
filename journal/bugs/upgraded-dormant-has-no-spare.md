# Databases that were dormant at the upgrade had no spare

**Found by** the outside test of the operator's tools.

**How it showed.** After an upgrade from format 1, the loss of one ended epoch's manifest lost its database.

**Cause.** Only an owner wrote a spare, and nothing woke a dormant database.

**Fix.** Each new coordinator copies the manifest of every dormant database of format 1 to its spare, by put-if-absent. Their versions
tell them apart: those of format 2 start at 2²⁴.

**Test.** The fixtures' tests wait for a spare in every database's folder.

**Cost.** One GET for each such database at each election, until retention drops them.

Waking them all would do too, but loads every table's files, for a month of history at once.
