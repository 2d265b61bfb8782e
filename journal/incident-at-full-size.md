# The incident at full size, with standbys and credit

**The question for separate machines.** Does the incident of 12 to 48 writers stay inside both gates, now that there are standbys, followers and credit? If not, what gives way first?

One machine of 32 cores cannot say. At the steady load its generator [is already a limit](full-size-on-one-machine.md), so the slow cold start there may be the product's or the machine's.
The peak needs about 70 cores for the nodes alone. The incident has so far run only at an eighth of its size, with 12 nodes and no network.

The smallest cluster that answers it is the one on which df938de was measured: 48 writers of 4 cores, 16 stores of 3 and 8 generators of 8. Eight stores were a bottleneck then, and the busiest generator used 7 cores.
