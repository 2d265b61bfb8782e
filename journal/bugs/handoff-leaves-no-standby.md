# A handoff leaves a database with no standby for a moment (open)

**Found by** an outside test that paused a zone while databases moved within it. Writes waited 4 s, against 1.2 s at other times. Nothing is lost.

**Cause.** The map has room for two leases. A taker becomes the standby, whatever its zone, so the database has no other until a map after the handoff appoints one. That leaves two gaps:

1. Before the handoff, owner and standby can be in one zone.
2. From the taker's claim until the next map, it has no standby at all, in whatever zone it is. Its next standby is warm, but has no lease, and so must wait for the coordinator.

**What failed.** I took the first gap for the bug, and had a move within a zone [go by way of the standby](../../experiments/handoff-by-standby), which needs no change of protocol.
In the simulation, six nodes in three zones became twelve, and one zone was paused. These are the seeds, of six, in which a write waited over 1.5 s:

| Pause, after the first handoff is on the map | As it is | By way of the standby |
| --- | --- | --- |
| At once | 5 | 1 |
| 0.4 s | 4 | 3 |
| 0.8 s | 6 | 5 |
| 1.5 s | 5 | 4 |
| 2.5 and 4 s | 0 | 0 |
| The longest wait | 3.2 s | 3.3 s |

So the second gap matters more, and the detour opens it twice. The patch also failed its own test of a growth with no fault, which was not traced. It was not kept.

**Since then,** a database that loses both goes to a warm replica, which its next standby is. The wait is then mostly the lease. Of 24 such simulations, 11 had no wait over 1.5 s, 12 had one of up to 3 s, and one of 3.6 s.

A taker that was killed between its owner's release and the next map held writes for 3.51 s in one seed: the lease, a map, and ten round trips to claim the manifest and end two logs.
So the coordinator now calls late members whose databases nobody else can serve, and a refused connection ends the lease at once. Silence does not, since a false alarm would cost a loading.

**What should work,** and is not built: a third lease while a database moves, for the taker's next standby, with a token above the taker's. It may promote itself over either. The giver's reads then need the word of both,
so this changes [fresh reads](../../docs/internals/protocol.md#fresh-reads), and belongs in the model of followers first.

**Test.** `known_issue_no_write_waits_over_1_5_s_when_a_zone_is_lost_during_handoffs`.
