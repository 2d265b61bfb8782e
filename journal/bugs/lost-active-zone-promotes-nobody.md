# No standby takes over if the lost zone had most of the nodes

**Found by.** An outside test of 0.6.0.

**How it showed.** With half of the writers and the gateways in the active zone, its loss held all writes for 3.5 s, where they otherwise wait 0.4 s.

**Cause.** A standby needs half of its witnesses to miss the owner, and counts a dead one as not doing so.

**Fix.** **Open.** It belongs with the rule that nobody is sealed on a minority's word, since to its survivors such a loss looks like a split.

**Test.** `lost_active_zone_promotes_nobody.py` is expected to fail.
