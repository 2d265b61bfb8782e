# A long LogQL graph lacked a late line while shorter ones ran beside it

**Found by.** An outside test of logs.

**How it showed.** A count by 200 busy pods was graphed for an hour, across a cutover, while others viewed its last minutes. A line that had been acknowledged in the earlier epoch was missing from up to half of the long graphs. There was no fault.

**Cause.** Such a count is kept by steps for each lineage of databases. A short task's lineage named only the epochs of its own time, so its survey skipped the earlier one, and yet it was taken for a check of the whole entry.
A long task that had waited for that run took the entry unchecked, because the run's ticket was later than its own.

**Fix.** A task surveys before it waits, and checks what it has waited for as it would any kept result. The tickets are gone. A lineage is named by its keys alone, so it means the same databases to every task. See [one rule for kept results](../stamps.md).

**Test.** `no_kept_result_changes_an_answer_of_logql`, in the query crate, failed before in 14 of 180 seeds, by this bug and [the merged stamps](slow-search-hides-new-epochs-lines.md).

**Cost.** Each of a crowd now surveys for itself: up to 4 calls to other nodes for a query, where it was 0.5. CPU did not rise.
