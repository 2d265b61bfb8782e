# A node with a slow clock did not wait for senders

**Found by.** Reading a run of the outside check of alerts, in which groups made up an outage of 260 s as soon as it ended. Its quick senders hid the effect.

**How it showed.** In simulated time, alerts that held were resolved after an outage.

**Cause.** Without the store, such a node's time stands still until its clock catches up. The outage so seemed short, or to have ended 90 s ago.

**Fix.** If the time jumps within 30 s of a failure, the outage is taken to last until the new time.

**Test.** `a_node_whose_time_stood_still_in_an_outage_waits_for_senders`, which failed before.

**Cost.** A slow node's groups wait after an outage, as others' do. One that meets no failure while its time stands, as in a short outage of writes alone, still sees no outage.
