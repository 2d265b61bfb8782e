# A Loki push that was resent in other batches got 400

**Found by** the benchmark at full size, whose senders split some refused requests in two. 29% of the deliberate resends got 400, and the audit found every line once.

**Cause.** An owner takes a repeat for a resend only if its neighbours are old lines too. Any other repeat is named, since it may be a twin, and the notice came with 400 unless the request
was the first on its connection. Agents take a 400 for the loss of the whole batch, and count its lines as dropped.

**Why it had been 400.** Loki's agents log nothing of a 2xx, so only a 400 reached the sender's operator. But the server cannot tell a twin from a resend, resends are far more common, and the
line is stored in both cases.

**Fix.** A push whose only refusals are repeats gets 200, with the same text. The guess from the connection is deleted. The counter, `treering tenants` and the node's log keep the warning.

| Other protocols | |
| --- | --- |
| OTLP logs, over HTTP and gRPC | Already a warning with no rejected record |
| Remote write, OTLP metrics and spans | A repeat is never named |

**Test.** `a_twin_at_a_batchs_edge_is_named_in_the_reply_or_counts_if_requests_have_keys` failed with 400. The random agents of `crates/ingest/tests/lines` now fail on a 400 for repeats alone.

**Cost.** An agent's own metrics no longer show that a twin may have been merged. A tenant that must know can [refuse such lines](../unidentified-lines.md).
