# One writer that could not list stopped all writes at a cutover

**Found by** the outside test of the core.

**How it showed.** The store failed the listings of one writer of three. Its databases of the next epoch never opened, every request that spanned them got 503, and it was not cordoned.

**Cause.** A member is tested once it reports a slow listing, and it timed only one of its three kinds. A new database opens through the other two.

**Fix.** It times all three.

**Test.** `sim::listings::writers_that_cannot_list_hold_up_no_new_epoch`, in which writes waited 119 s before.

**Cost.** None.
