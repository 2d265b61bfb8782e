# A delta can count twice if its claim is deleted and its value is not (open)

**Found by** a reading of the code. It has not been shown on a real node.

**How it shows.** Two deltas of a series share a millisecond, so one is moved. Their claims are then deleted, and both are sent again in the other order. The other one now moves,
to a third millisecond, and is stored twice. A resend in the same order ends in the same places.

**Cause.** Claims are samples of a hidden tenant, so they can lie in another database than their values. `accept-loss` of a file can take them alone. So can retention, which drops
whole files at different times, and what is left shows again if it is raised.

**Not fixed.** Keeping a claim with its value would change its key, which is part of the storage format.

**Test.** `otlp::deltas::tests::known_issue_deltas_keep_their_places_when_their_claims_are_gone` is expected to fail. It covers the choice of places, and takes the deletion as given.
