# A node that was elected while cordoned as unreachable never served again

**Found by** the outside test of the core.

**How it showed.** One of two nodes could not be called for 4 s, and was cordoned. The other died, and the link healed. The survivor was elected, and every write and query failed from then on.

**Cause.** A coordinator takes the cordons from the map, and tested the calls of every member but itself. It stands down only for a deputy.

**Fix.** It calls its own advertised address, directly and through other members, and lifts its cordon after three answers in a row.

**Test.** `sim::links::and_takes_them_again_if_it_is_the_only_coordinator_left` failed before. The survivor now serves within 7.5 s of the healing, over 20 seeds.

**Cost.** None.

**At first** a survivor that could not call its own address stayed cordoned, since it would have [locked sound nodes out](uncallable-coordinator-locks-out.md). Newcomers can now knock, so one that can serve alone lifts its cordon with no test.
