# After an outage, rules caught up before senders

**Found by.** The outside test of clients.

**How it showed.** After 45 s without the store, rules made up their times before Prometheus had resent. The holes stayed, and `for` began
again.

**Cause.** A missed time was evaluated as soon as a map could be read.

**Fix.** A node notes when it had no fresh map, and a group when its writes failed or nobody ran it before this node started. The times of
such an outage wait 8 s after its end, and up to 60 s if anything would end. Before anything ends, a group also writes a line, since it may
not yet have met the outage of writes that hides its data.

**Test.** `after_an_outage_rules_wait_for_senders_and_end_nothing_that_went_on`, with senders that take 5 and 40 s.

**Cost.** Those waits, and one small write in each pass that ends something. The store cannot know that every sender has caught up. `query_offset` remains the
cure for slower ones.

**What did not work.** Two ideas were dropped on paper. Going by the gateway's own 503s would let one tenant's overload stop all rules.
Evaluating again later cannot mend a time, since the first sample stays.

**Second fix.** A sum that was evaluated after 8 s lacked a slower sender's part for good. Groups now wait up to 48 s, while any series of a metric that they read has no sample since
the outage, or fewer from it than from the time before. Always waiting that long was tried first, and kept series late behind the quickest senders.
Endings wait twice as long as the outage, up to 60 s: with only a quarter more, an alert on a recorded series was resolved while that series's group still waited.
A group that reads only what it gives itself does not wait. `a_sum_waits_for_the_slower_of_its_senders` failed before.

**Its cost.** Recorded series come up to 48 s late after an outage, and once after their node starts. They take all of that after an outage of over 5 minutes,
and in groups that read lines or any metric. Alerts still fire on time. Each metric that a group reads is counted once, and one that lags every 1.5 s.

**Still open** for a sender that takes longer, and no fix is possible. A sender that has died and one that has yet to resend leave the same records, and
the first needs an answer. `known_issue_a_sum_has_the_part_of_a_sender_that_resends_after_two_minutes` shows it.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
