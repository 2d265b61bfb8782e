# Deleted series counted towards the limit for an hour

**Found by** the outside test of recorded requests.

**How it showed.** A tenant at its limit deleted series, and its new ones were still refused until an hour after the deleted ones' last samples.

**Cause.** A purge rewrote files of samples. The table's series, from which the count comes, stayed until they were idle.

**Fix.** A purge [ends the series that it has emptied](../erasure.md#labels-of-series). Unlike idle ones, they keep no room for a sender that is behind.

**Test.** `within_limits::deleted_series_leave_room_for_new_ones`, which was expected to fail before.

**Cost.** See [their labels](deleted-series-keep-their-labels.md). A deleted series that is sent again is new, and so can meet the limit.
