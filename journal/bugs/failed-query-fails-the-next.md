# A failed query could fail the client's next one

**Seen** once in four runs of the checks, on busy cores: an idle node was asked three times for an answer that cannot fit, and one reply was 503, "other queries hold this node's memory", where each should be 422.

**Cause,** by reading. When one shard passes the query's limit, the reply leaves at once, and the other shards' tasks are dropped only when they are next scheduled. A query that was refused or abandoned
is marked, and others may count on its memory. One that failed by itself was not, so the next query met it as an older one that still ran.

**Fix.** A query whose reply is an error is marked too. Marking every query that has replied would be simpler, but a live tail goes on after its reply.
`frontend::tests::what_a_failed_query_has_yet_to_free_fails_no_other` holds the first query's memory, and got 503 before. The race itself was not reproduced on a real node.
