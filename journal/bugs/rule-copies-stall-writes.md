# Loading rules held up other tenants' writes

**Found by.** The outside test of guards and limits.

**How it showed.** 99,000 rules with one name held a write for 30 s, again after each restart.

**Cause.** Numbering the copies was quadratic, and ran on the threads that serve writes.

**Fix.** Copies are counted in a map, which gives the same ids. Rules have threads of their own.

**Test.** `rules_that_share_a_name_cost_no_more_to_list_than_others`.

**Cost.** One thread for every four cores.
