# A backup that was copied over its prefix was refused, and the named cure destroyed it

**Found by** the outside test of the operator's tools. 0.3.0 took such a backup.

**How it showed.** A cluster ran on after its backup, which was then copied back without emptying the prefix. No node started. Copying the last spare
over the map, as the error said, made the backup's manifests look out of date, and `accept-loss` then gave up its log.

**Cause.** [The check for an older map](older-map-hides-woken-database.md) compared it with the later run's spare, which was still there.

**Fix.** A backup brings its own spare, which the later run had deleted. A map is taken if a spare of it, or of an earlier map, was stored after the last one. The
starting node then deletes the later spares, so that none is ever taken for the cure. Where a mixture is still refused, as over a later epoch, the error
says to empty the prefix and copy the backup again.

**Test.** `sim::spares::a_backup_that_is_copied_over_a_later_run_is_taken_with_its_own_spare`, which failed before.

**What did not work.** Asking for the spare of the map's last change. A cluster that is stopped with SIGTERM writes none, so the usual backup was still refused.

**Cost.** A map and its spare that were put back without the rest were taken too, which [deleted history](old-map-deletes-history.md).
