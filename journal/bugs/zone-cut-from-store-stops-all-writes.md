# A zone that lost the store stopped all writes

**Found by** an outside test that cut three of seven nodes off from the store, and left their links to the others. Writes stalled for the whole 30 s.

**Causes.** There were three limits, each made for nodes that are slow and not for nodes that can do nothing. They were removed one at a time. The cells are the longest wait of a write in the
simulation, at 20 to 200 ms, with the cut lasting 30 s. The coordinator is among the cut nodes in some seeds.

| Change, added to those above it | A zone of 7 nodes, 12 seeds | A zone of 36, 3 seeds | Two zones of 7, 12 seeds |
| --- | --- | --- | --- |
| None | One of three is never cordoned | 7.1 to 12.0 s | The test fails |
| A node whose probe of the store fails is exempt from the limit of a third | 3.7 to 5.5 s | The same | None is cordoned |
| All suspects are probed in one round, where it took eight | The same | 4.0 to 5.2 s | The same |
| A node's reads of the map are compared with the best node's, like other work | 3.7 to 5.4 s | The same | 7.6 to 10.7 s |

**What failed.** When most nodes have trouble with the store, none is a control for probes. I first let those without trouble stay controls, which gave 6.9 to 13.5 s in the last column. It broke three
tests: it forced handoffs away from three of five nodes whose store was only slow, and moved leases while a tenth of all requests failed. A probe cannot tell slow from gone, and the age of a node's map can.
Probes stay, because they are a second quicker, and find a zone that reads the map and can store nothing (3.7 to 5.5 s).

**Why the exemption is safe.** The limit keeps a false verdict from taking capacity away. A node is exempt only after two probes in a row were late while a control's were not, and the last failed both its tries.
Or it has not read the map for 5 s, and so answers no query anyway. In an outage of the whole store the controls fail too, and nobody is late.

**Cost.** A round of probes is now two PUTs for each suspect, however many there are. No round is sent without a control.

**Left.** Writes still wait about 4 s, and not the 1.5 s of a crash. The owner answers its standby all along, so only the probes find it out. Why two zones take twice as long again was not traced.

**Tests.** The first three in `sim::zones` failed before. The fourth was written afterwards.
