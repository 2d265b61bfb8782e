# A backup's map, put back without the rest, deleted acknowledged history

**Found by** an outside test of the operator's tools. 0.3.0 loses the records too.

**How it showed.** The retention was raised to 400 days after a backup, and old samples were stored. The map was lost, and whatever the prefix lacked was copied from the backup: the map and its spare.
`fsck` was clean. A node deleted the true last spare, ran with 30 days, and deleted all 100 samples.

**Cause.** [A map that comes back with its own spare](backup-over-prefix-refused.md) was taken for a whole backup.

**Fix.** It is refused if any manifest has a token that it cannot have granted, or if the last spare has a longer retention. The last spare then stays, and cures it as usual. The error used to say
to empty the prefix "if a backup has been copied here", which would have lost all since the backup. It now says "to go back to a backup".

**Test.** `sim::spares::a_backups_map_and_spare_are_refused_without_the_rest_and_the_last_spare_cures_that`. The script that found it now gets all 100.

**Cost.** A whole backup that is copied over its prefix is refused too, if the later run raised the retention or was the first to open a database. The prefix must then be emptied, as the manual says.
A start or `fsck` that finds a spare put back reads every manifest.

The manifests are read before the map. Otherwise a node that starts beside another would see that one's claims, and refuse a sound map.
