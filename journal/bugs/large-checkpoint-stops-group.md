# A large checkpoint stopped its group in silence

**Found by.** The outside test of clients.

**How it showed.** After a storm of 40,000 alerts and a restart, the group was never evaluated again, and nothing was logged.

**Cause.** The checkpoint was read as one query, which passed `--query-memory`. The error was logged at debug level and tried again without
end.

**Fix.** Past 16 KiB, alerts and series go to a second stream, in lines a nanosecond apart, and are read four lines at a time. If a
checkpoint still cannot be read, the group keeps its time, says so, and takes its alerts' starts from `ALERTS_FOR_STATE`. A group that is
held up for any reason is counted, and logs the cause after 30 s.

**Test.** `more_alerts_than_a_query_can_hold_stop_neither_a_successor_nor_the_list_of_rules`.

**Cost.** A large checkpoint takes one more write for each 4 MiB. The release before does not know the second stream: if such a group moves
from a new node to an old one during an upgrade, its `for` starts again.

**What did not work.** Paging the old layout is not possible, since all its lines have one time.
