# On a slow link a flush was never stored

**Found by** the outside test under stress (`flush_never_finishes`).

**How it showed.** A file of 42 MB, on a link of 1.5 MB/s with no fault and no load, was never stored, and its attempts kept the link full.

**Cause.** [Copies and fixed limits](log-uploads-never-finish.md). The attempt with twice the time never got it, since an upload was given
up at its first failure after 60 s. The flush then began again with the first limits.

**Fix.** The same. Also, a request is not given up while an attempt moves. And an upload that is only silent, as behind a proxy that takes its
whole body at once, has a second more for each 50 kB, so that the doubling limit gets there.

**Result.** The script's flush is stored 34 s after the last write, and the link carries 47 MB.

**Tests.** `transfers_that_fill_a_link_cross_it_once` and `a_file_is_stored_through_a_proxy_that_hides_its_progress`. Both fail without the fix.

**Cost.** At a store that never answers, a flush of 42 MB counts as failed after 15 minutes, not one. Its attempts go on meanwhile. After 60 s
of refusals a flush is still computed again whole.
