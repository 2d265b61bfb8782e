# One throttled database stopped the election

**Found by** the outside test of the fixes of damage and the log. No release had it.

**How it showed.** The store throttled one old database's folder while that database was leased, and the only coordinator was restarted. Nobody was
elected, and every write got 503, for as long as the throttling lasted.

**Cause.** The [look for lost claims](older-manifest-accepted-silently.md) came before the election, and its reads were retried for ever.

**Fix.** It gives the manifests 1.5 s, and goes on with those that it has. It ends after 3 s. The new coordinator then looks again at each lease that it
ends, while nothing waits for it.

**Test.** `sim::lost_manifests::a_manifest_that_cannot_be_read_holds_up_no_election` failed before.

**Cost.** Such an election is up to 3 s late. If the store is too slow for the look, and a claim is lost as well, an heir may be quicker than the second look.
