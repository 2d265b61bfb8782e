# A rule read its source tenants past a policy header

**Found by** an outside test of 0.6.0.

**How it showed.** Under `cart:{}, prod:{team="cart"}`, a team stored a rule with `source_tenants: [prod]`, which copied every team's series.

**Cause.** Sources were judged by the credential alone.

**Fix.** Storing a group also asks what a query of its sources with the same headers could read, and needs all of it (`SourceCheck`).

**Test.** `teams::a_policy_header_is_counted_before_it_is_compiled_and_confines_the_sources_of_rules`, on a real node.

**Cost.** A proxy must name each source in its header. Groups that are stored already keep their sources, since their header was not stored.
