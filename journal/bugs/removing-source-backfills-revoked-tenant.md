# Removing a revoked source tenant recorded its data

**Found by** the outside test of rules.

**How it showed.** A token lost its right to `shop`, and its rule stopped. An operator took `shop` out of `source_tenants`. The token could then read the sums of `shop` from the time between.

**Cause.** The author belonged to the group. So the former version was revised with the operator's rights.

**Fix.** Former rules keep their own author.

**Test.** `a_former_rule_gains_no_right_from_the_author_of_its_successor`.

**Cost.** One more field in the objects of rules.
