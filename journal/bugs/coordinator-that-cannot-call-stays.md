# A coordinator that could call nobody kept its office and its databases

**Found by** the outside test of the core.

**How it showed.** One of three nodes could be called and had the bucket, but its own calls failed. It stayed ready, writes through it got 503, and queries over several epochs hung on the sound nodes.

**Cause.** Only heartbeats decide who is cut off, and the coordinator sends none. From its side, this looks the same as all the others being uncallable.

**Fix.** If it reaches neither a member nor a go-between, it asks that member, in its replies to heartbeats, to have another call it. It stands down once that has lasted 6 s for its deputy, and
the deputy says that it can be called. Like any other node that cannot call, it then loses its databases.

**Tests,** in `sim::links`. `a_coordinator_that_can_call_nobody_gives_way` failed before. `but_not_to_members_that_nobody_can_call` guards the control.

**At first even the only writer stood down,** which the outside test of this fix showed to stop all writes. Others must now have its roles of writer, gateway and querier.
`unless_it_is_the_only_writer` failed then.

**Cost.** One that alone has such a role stays in office, as before.

**While it stayed, queries hung.** A read waited for a takeover that would never come, since the owner's heartbeats arrived. Once no way has reached a listed member for 12 s and three probes,
a read that needs it now fails with both addresses, unless the bucket alone can answer. A querier then tries another worker, and sends that member no tasks.
`or_the_only_querier_whose_queries_then_fail_with_the_reason` failed before. The first such query still waits about 13 s.

**Still open** with two nodes, where no third can tell which is at fault: the coordinator cordons the sound one, and takes its databases. `known_issue_and_so_does_one_of_two_nodes` is expected to fail.

**Rejected without building.** Standing down with no such check. Two nodes with a wrong `--advertise` would then [lock the sound one out](uncallable-coordinator-locks-out.md).
Nor does [a call to its own address](uncallable-coordinator-locks-out.md) settle it for two nodes. A sound node behind a NAT fails that too, and would be locked out by a peer behind a firewall. And one node would serve, as now.

**Closed for two nodes:** the one that can be called owns, and both serve and are ready. `sim::links::if_it_is_one_of_two_then_both_go_on_serving`. The only node with a role must
still be able to call others, which the manual now states as a requirement. See [slow-nodes.md](../slow-nodes.md).
`sim::links::known_issue_the_only_gateway_passes_writes_on_although_it_cannot_call` is expected to fail.
