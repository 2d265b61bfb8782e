# Requests that arrived together all passed a tenant's rate

**Found by** the outside test of the operator's tools.

**How it showed.** An import into a tenant with `rate = 1000` had 23 bursts taken at once. The tenant's live writes then got 503 for 223 s.

**Cause.** The rate was checked when a request arrived, and charged once it was decoded.

**Fix.** It is checked again as it is charged, so only one request goes past the burst.

**Test.** `a_tenant_past_its_rate_waits_and_others_do_not`, whose second request was charged before.

**Cost.** Such a request is decoded before it is refused.

**What stays.** A request of an import has about 116,000 samples, which is 116 s of that rate, so the finder's script still sees live writes wait, and the import
ends with the rate's message. That is the limit at work, and the manual now says to lift it. Capping the debt would let large requests escape the rate, and
refusing them would refuse them for good.
