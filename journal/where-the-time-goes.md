# Where the incident's time goes

**The question for separate machines.** Before writes, queries and cutovers are redesigned: at full size, how much of each phase do the writers' machines compute, send or wait, for what, and why are the last ones last?
One machine of 32 cores cannot say, since the peak needs about 95 cores for the nodes alone, and [a smaller incident hides the causes](incident-at-full-size.md#the-first-run-collapsed). The smallest cluster that answers it is that of the earlier runs: 48 writers of 4 cores, 16 stores of 3 and 8 generators of 6.
