# A coordinator that nobody could call locked sound nodes out (narrowed)

**Found by** the outside test of the core.

**How it showed.** One of three nodes had a wrong `--advertise`. It started first, or was elected while the other two restarted. They were never admitted.
If it had been cordoned, every write got 503.

**Cause.** A node that was never on the map stands only for a vacant office, and this one's holder kept writing the map. Only heartbeats told it of newcomers.

**Fix for a cordoned holder.** The office counts as vacant for a newcomer if its holder is cordoned as unreachable, and has not answered for 2.6 s. Such a holder owns nothing, so a mistake takes nothing from it.
`sim::links::and_gives_the_office_to_a_newcomer_if_nobody_can_call_it_still` failed before.

**Fix for one that serves** (`coordinator/knocks.rs`). A newcomer leaves its address in the bucket, and a lone coordinator calls it. The newcomer stands if two nodes' calls to the coordinator
have failed and its own get through elsewhere. The coordinator keeps its office until that election, so nothing is lost if the newcomer dies. It then joins, is cordoned, and still passes writes on.

**Tests,** in `sim::links`. `so_does_one_that_started_first_and_was_never_cordoned` was expected to fail before, as was the case of `and_one_that_can_call_itself_gives_it_to_one_of_two_newcomers` with one newcomer.
`a_lone_node_keeps_the_office_from_newcomers_that_would_serve_worse` has five controls. On real nodes, in one run, two newcomers were ready after 18 s.

**At first** the old node then stayed cordoned if the newcomer went away again, and nothing served, as a run on real nodes showed. A node that can serve alone now lifts its cordon.
`and_it_serves_again_once_the_newcomer_is_gone` tests that.

**Cost.** A lone node makes one more GET every 3 s. The takeover is by force, and writes waited about 5 s on real nodes. A newcomer that finds such a survivor is ready after about 17 s, where it took 10, but the survivor serves meanwhile. A coordinator of 0.3.0 reads no knocks.

**Still open** for a single newcomer, if the coordinator can call itself, as behind a firewall. No node can tell that from a newcomer that can call nobody but itself, and either way only one of the two could serve.
A second newcomer ends it. So it is if no newcomer has all of the coordinator's roles. `known_issue_and_to_a_single_one` is expected to fail.

**Rejected without building.**

- Letting any newcomer depose a lone coordinator that it cannot call. One that is itself cut off would take over a sound node, and lock that out.
- Letting two newcomers do so without the coordinator's call. Two nodes in another network that share its bucket would lock it out, with all of its clients.
- Having a coordinator cordon itself if it cannot call its own address. A lone node behind a NAT fails that test, and works.

**Closed for a single newcomer:** it takes the office if the coordinator can call it, whoever is at fault, since both then serve. `sim::links::and_to_a_single_one`. A newcomer that
lacks one of the lone node's roles is still not admitted. See [slow-nodes.md](../slow-nodes.md).
`sim::links::known_issue_a_lone_node_that_cannot_be_called_admits_one_with_fewer_roles` is expected to fail.
