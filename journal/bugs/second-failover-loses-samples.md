# Two failovers in a row lost acknowledged samples

**Found by** an outside test that made an owner's slots slow and then hang, just before a flush.

**How it showed.** The owner was killed, and then its heir before its first flush. Queries of samples got 500, "an unknown series", and so did `accept-loss`. The store had lost nothing.

**Cause.** A table knows a series from the moment it admits it. A freeze took the labels of every series that it knew, and its notes gave followers those whose records were still on their way to the log.
If such a slot was never stored, the heir knew a series that no slot or file defined, and logged its samples without labels. An opening from the bucket left out that record and all later ones.

**Fix.** A freeze takes nothing of a series whose record is not applied (`metrics/src/table/unapplied.rs`). Its labels begin the next generation, and the notes have only marks.
Release builds assert that no flushed label or mark has an ordinal beyond the applied records. [The decision](../bucket-alone.md) has the other designs, and how damaged buckets are recovered.

**Test.** `an_heir_logs_the_labels_of_a_series_whose_slot_was_never_stored`, the simulation's `heirs`, and the model `inherited_series`.

**Cost.** A freeze indexes the series that are in flight a second time, which was not timed. Announcements of freezes are smaller.
