# A query that was being polled could take two seats

**Found by** a failure of `a_standing_queue_is_shed_from_its_end_while_cheap_queries_go_on`, on a machine with three times the work of its cores.

**How it showed.** One of the four oldest queries was refused for waiting.

**Cause.** A task that yields is queued again before its thread has ended the poll. If the thread lost its core just then, a review counted that query twice, and the fourth had no seat. This comes from reading the code: the failure itself was not repeated.

**Fix.** A poll counts only if its query is not in the queue too.

**Test.** `a_query_that_is_queued_again_before_its_poll_has_ended_takes_one_seat` failed before. The first test is unchanged.

**Cost.** A query with tasks both running and queued takes one seat, where it took several.
