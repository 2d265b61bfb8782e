# After an outage, rules caught up before senders

**Found by.** The outside test of clients.

**How it showed.** After 45 s without the store, rules made up their times before Prometheus had resent. The holes stayed, and `for` began
again.

**Cause.** A missed time was evaluated as soon as a map could be read.

**Fix.** A node notes when it had no fresh map, and a group when its writes failed or nobody ran it before this node started. The times of
such an outage wait 8 s after its end, and up to 60 s if anything would end. Before anything ends, a group also writes a line, since it may
not yet have met the outage of writes that hides its data.

**Test.** `after_an_outage_rules_wait_for_senders_and_end_nothing_that_went_on`, with senders that take 5 and 40 s.

**Cost.** Those waits, and one small write in each pass that ends something. The store cannot know that every sender has caught up. A sum
that is evaluated after 8 s lacks a slower sender's part, and a sender that takes over 60 s still leaves a hole. `query_offset` remains the
cure for those.

**What did not work.** Two ideas were dropped on paper. Going by the gateway's own 503s would let one tenant's overload stop all rules.
Evaluating again later cannot mend a time, since the first sample stays.

**Still open** for those slow senders. No test shows that.
