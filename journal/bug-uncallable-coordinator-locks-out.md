# A coordinator that nobody could call locked sound nodes out (narrowed)

**Found by** the outside test of the core.

**How it showed.** One of three nodes had a wrong `--advertise`, and was cordoned. It was elected while the other two restarted. They were never admitted, and every write got 503.

**Cause.** A node that was never on the map stands only for a vacant office, and this one's holder kept writing the map.

**Fix.** The office counts as vacant for a newcomer if its holder is cordoned as unreachable, and has not answered for 2.6 s. Such a holder owns nothing, so a mistake takes nothing from it.

**Test.** `sim::links::and_gives_the_office_to_a_newcomer_if_nobody_can_call_it_still`, which failed before.

**Cost.** None.

**Still open** if the node with the wrong address starts first. So it is, as the outside test of this fix showed, if it can call itself though no other can, as behind a firewall, and has
[lifted its cordon](bug-cordoned-survivor-never-serves.md) while alone. It serves, and later nodes are not admitted until it stops. `known_issue_so_does_one_that_started_first_and_was_never_cordoned` and
`known_issue_and_one_that_has_lifted_its_cordon_by_calling_itself` are expected to fail.

**Rejected without building.**

- Letting any newcomer depose a lone coordinator that it cannot call. One that is itself cut off would take over a sound node, and lock that out.
- Having every coordinator call its own address. A lone node behind a NAT fails that test, and works.
