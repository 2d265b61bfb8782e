# A delta can count twice if its claim is deleted and its value is not (open)

**Found by** a reading of the code. It has not been shown on a real node.

**How it shows.** Two deltas of a series share a millisecond, so one is moved. Their claims are then deleted, and both are sent again in the other order. The other one now moves,
to a third millisecond, and is stored twice. A resend in the same order ends in the same places.

**Cause.** Claims are samples of a hidden tenant, so they can lie in another database than their values. `accept-loss` of a file can take them alone. So can retention, which drops
whole files at different times, and what is left shows again if it is raised.

**No fix is possible once a claim is gone.** Take two deltas of one series, `a` and `b`, with the same value and millisecond and different starts. In one history only `a` was stored, and in
the other only `b`. Without the claim, both buckets hold the same single sample. When `a` now comes, it must be dropped in the first history, and stored in the second.
So any rule that goes by what is left either counts a delta twice or loses one. One that does not depend on the order of a request is such a rule.

**Nor can a claim be made to go only with its value.** It is durable a round trip before the value is sent, so a flush can fall between them even in one database, and either file
can be lost alone. A sample has no room for a fingerprint beside its 64 bits of value. Deleting the values with their claims would destroy sound records.

What remains is to refuse every delta of a time whose claims may be gone. That would refuse the resend that is the cure for a lost file, and the history for which a retention
is raised, and was not built.

**Test.** `otlp::deltas::tests::known_issue_deltas_keep_their_places_when_their_claims_are_gone` is expected to fail. It covers the choice of places, and takes the deletion as given.

**Ended** by [refusing the deltas of times that have lost samples](../otlp-deltas.md#claims-that-are-deleted-apart-from-their-values).
