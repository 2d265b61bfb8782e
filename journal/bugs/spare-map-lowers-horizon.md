# After the cure for a lost map, the next epoch hid stored records

**Found by.** The outside test of the core.

**How it showed.** Records five minutes ahead were acknowledged. The map was restored from its spare, and `scale` opened an epoch at the
spare's old horizon. Queries of the records' time went to the new, empty databases.

**Cause.** Nothing lifted the restored horizon.

**Fix.** The first write after a restoration puts the horizon past any that the lost map can have had, before it opens an epoch. That is
max-future ahead. Since max-future may be years, the lead is also bounded by what the spare allows: an hour, or 16 times its own lead. A
spare is rewritten whenever a fast sender moves the horizon.

**Test.** `sim::spares::the_epoch_after_a_cure_starts_past_every_record`, which failed before, and the model's `Lift`.

**Cost.** After a cure no cutover comes for 11 minutes, and records up to 75 s past max-future are taken for a moment. A sender that is
hours ahead waits for several writes of the map at first. A restored map is known by its shape, which a cluster of live epochs only also has
when it is shut down cleanly at any time after a restoration. It then waits as long once more.
