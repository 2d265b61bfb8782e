# A node aborted after its database had come back to it

**Found by** an outside test of swaps, before any release had them.

**How it showed.** A tenant dropped a label of a classic histogram. Its database swapped to the standby, 2,000 idle series ended there, and it swapped back. One new bucket then aborted the owner, with an index out of bounds. No record was lost, since the standby took over.

**Cause.** An owner remembers the eldest of a histogram's series by its slot, and renumbers those when it ends series. A follower ends series by another path, which knew nothing of them, since no follower had ever been an owner before.
A slot that was still in bounds would have named another series.

**Fix.** An owner that turns follower forgets its eldest siblings, as it forgets all else that only owners keep.

**Test.** `followers::a_former_owner_takes_a_new_bucket_although_its_heir_has_ended_other_series`, in the metrics crate. With only 100 series that end, it passed without the fix, since the stale slot was then still inside the first page.

**Cost.** None. Every other new owner begins without that memory too.
