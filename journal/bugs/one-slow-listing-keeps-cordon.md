# One slow listing kept a recovered node cordoned

**Found by** the simulation, when larger slots changed its timing.

**How it showed.** Listings took up to 2.5 s for all nodes. One whose PUTs had been slow was still cordoned 35 s after they had recovered.

**Cause.** It takes four failed listings in a row to cordon a node, but a single one began its 25 s of quick writes anew.

**Fix.** That takes two in a row.

**Test.** `sim::listings::listings_that_are_slow_for_all_cordon_nobody_and_hide_no_other_fault` failed without it, and is unchanged. A shorter form of it showed nothing in 40 other seeds, so the case is rare.

**Cost.** None.
