# Model-checking the protocol

The protocol had been reviewed on paper and sampled by the simulation. Neither covers every order of three owners' requests.
`crates/model` does, with `stateright`, for the protocol as built.

## Three models instead of one

One model of everything would not finish. The protocol claims that durability needs no lease or clock, and that routing needs
no clock, so each claim is checked with the rest left out. The model of reads then takes the first model's result as one step.

| Model | Bounds | States |
| --- | --- | --- |
| Takeover, three owners | 4 slots, one signal, a file each | 315,743 |
| Takeover, two signals | 2 owners, 3 slots, 5 flushes or compactions | 1,796,759 |
| Horizon | 3 maps of any age, 4 epochs, 4 times, 3 keys | 1,662,249 |
| Fresh reads | 3 leases, 2 writes, 1 query, L of 2 ticks | 2,839,405 |
| The same, with the owner's check first | | 3,100,291 |

With the counter-examples they take 50 s of CPU in the dev profile. Two choices keep them small. There is no crash, since a
node that is never scheduled again is one. And there is no queue of requests: a PUT that was once sent may land again at any
later time, which is more than a real store can do.

## The safeguards of the log

`crates/model` checks every interleaving of three owners of one database in shared logs, with late PUTs, trimming, slow scans and the loss of
the manifest, or of its backup too. It also shows a lost record or a wrong answer when any one of these is removed: the seal; the second look at it; keeping
it; the manifest's token; acknowledging in order; announcing a trim; keeping a released database's slots; listing again before
calling a slot lost; keeping logs while manifests are missing; and four rules for the backup. A second model covers signals that flush apart, compaction and the deletion of files. Two small ones cover
retries that are not logged, and a claim that is lost before the map knows of it. Each of their rules is shown to be needed too.

## Results

No model refuted the design. Every safeguard is needed:

| Removed | What goes wrong |
| --- | --- |
| the seal | The old owner acknowledges a slot past the end that its successor recorded |
| keeping the seal | The same, once the successor has flushed and swept |
| the manifest's token | A lower token claims and commits after a higher one |
| the stored prefix | Slot 1 is acknowledged, and the log ends at slot 0 |
| moving only idle signals' replay points | One signal's flush skips another's records |
| sparing higher tokens' files, or files in flight | A listed file is deleted |
| the horizon, starting epochs at it, or its never falling | A new epoch takes over the time of a stored record |
| the wait, one tick of it, or the querier's fresh map | A querier reads a woken database as dormant |
| the owner's check of its lease | A replaced owner answers |
| the owner's own wait before a handoff | Its successor acknowledges while a map still says dormant |
| stopping at a handoff, or at a release | The old owner answers, or acknowledges into a dormant database |

One expectation was wrong. The design has the owner check its lease after taking its snapshot, and moving the check before the
snapshot was meant to give a counter-example. It gives none. An answer owes only what was acknowledged before its query began,
so any check after the request arrives will do. The code keeps its order, which costs nothing.

The model also checks one change. A failed takeover used to add a log that every later one had to seal in turn, so a database
that stayed damaged for a day would gather thousands. Such a log is now dropped at the next claim.

The models are written by hand from the code, so they say nothing of a slip in it. That is the simulation's job.
