# Deleted deltas still fill the limit of series

**Found by.** An outside test of the fixes after 0.6.0.

**How it showed.** With 0 active series of 100, 45 of 50 new series of deltas were refused.

**Cause.** Their claims are series of a tenant of their own, with the same limit, and a deletion's selector matches none.

**Fix.** **Open.**

**Test.** `by-hand/deleted_deltas_still_fill_the_limit.py` is expected to fail.
