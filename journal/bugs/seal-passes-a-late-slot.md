# An abandoned log was sealed past a slot that was still on its way

**Found by** a reading of the code in the outside test of the core. It has not been shown on a real node.

**How it showed.** In simulation a writer froze while one slot was on its way and the next was stored. The seal went after the later one. With no heir, as for
[a dropped epoch](frozen-writer-fills-dropped-epoch.md), the writer could have woken and acknowledged both.

**Cause.** The collector looked for the log's end from its last slot, though eight may be in flight.

**Fix.** It looks from the first that may be, and so seals where an heir would.

**Test.** `sim::drops::a_log_is_sealed_at_a_slot_that_is_still_on_its_way_though_a_later_one_is_stored` failed before.

**Cost.** A listing names seven more slots.
