# Deleted series count towards the limit for an hour

**This is open.**

**Found by** the outside test of recorded requests.

**How it shows.** A tenant at its limit deletes series, and its new ones are still refused until an hour after the deleted ones' last samples.

**Cause.** A purge rewrites files of samples. The table's series, from which the count comes, stay until they are idle.

**Not tried.** After a purge, the table could end each series whose newest sample is erased, as it ends idle ones. The next epoch's seeds would have to go too.

**Test.** `within_limits::known_issue_deleted_series_leave_room_for_new_ones` is expected to fail.
