# A lost claim could hide among more than 16 unreported holders

**Found by** reading: it was a stated limit of [an earlier fix](older-manifest-accepted-silently.md).

**How it showed.** In the simulation, 12 holders of a database end without a claim, one acknowledges records and dies, its manifest is lost, and 12 more end. The next owner lacked those records, with no error.

**Cause.** The map lists the holders that ended unreported, so that the next owner looks into their logs. Past 16 it kept only the first and last eight.

**Fix.** A list that grows past 16 becomes one mark, with its highest token. While that is on the map, an owner whose manifest lacks that claim looks into every log. The map's layout is unchanged.

**Test.** `so_does_one_that_follows_dozens_of_holders_that_never_reported`.

**Cost.** After such a run of failures, one takeover reads the footers of all logs.
