# A rolled-back map was reported as a missing volume

**Found by** the outside test of the archive and of repairs.

**How it showed.** The older map named a volume that had rightly been deleted. Nodes and `fsck` asked for that to be restored, although the backup map was the cure.

**Cause.** Volumes were fetched before the map had been judged.

**Fix.** When a volume cannot be read, `decode_map` compares the map with its backups first. So starting and running nodes, `fsck` and `backup` all name the map.

**Test.** `sim::archive::a_rolled_back_map_is_named_although_its_volume_has_been_deleted`.

**Cost.** Three more requests before that error.
