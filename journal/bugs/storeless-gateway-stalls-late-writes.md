# A gateway without the bucket stalled requests with a late record

**Found by** the outside test of the fixes of damage and the log. No release had it.

**How it showed.** A gateway's requests to the store hung, while it reached its peers. A request with a current record and one for a dormant database
got 503 on every retry.

**Cause.** Each part first [read its manifest](resend-skips-lost-part.md), with no time limit. So nobody was asked to wake the database.

**Fix.** That read, and the confirming of the map, get 1.5 s. The part is then sent, and neither uses nor leaves a receipt.

**Test.** `sim::wakes::a_gateway_without_the_bucket_passes_on_late_records` failed before.

**Cost.** Through such a gateway the request may need one retry. One that spans more databases than can be awake together needs a gateway with the bucket.
