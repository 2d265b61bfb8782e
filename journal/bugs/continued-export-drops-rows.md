# A second export removed rows that the first had exported

**Found by** an outside test of HA pairs.

**How it showed.** One replica's backlog arrived between two exports. The second took the other replica's rows out of the file, also in minutes for which it wrote no others.

**Cause.** [An earlier fix](repeated-export-doubles-ha-pair.md) gave up each exported row that some replica still had, trusting that the scan showed another sample for that time. A scan leaves samples out for other reasons too.

**Fix.** No exported row is given up. One that the scan no longer shows takes the place of the nearest new row of its pair, if that is less than its replica's interval away. Nothing rests on how a scan chooses its replica.

**Rejected.** Giving up the exported row wherever a new one lies near. It would keep the count right too, but whoever has loaded the first file would find its rows changed.

**Test.** `the_exported_rows_of_a_pair_stay_when_its_other_replica_sends_its_backlog` failed before.

**Cost.** A window with such rows is read once more from the local file, and written row by row. It holds 16 bytes or so for each of them.
