# Restoring the spare map undid a longer retention, and deleted what that had admitted

**Found by.** The outside test of the core.

**How it showed.** 400 days were set and 100-day-old records stored. The map was lost and cured as documented. The retention was 30 days
again, and the sweep deleted the records.

**Cause.** The spare was rewritten only at an election, at a change of epochs, and hourly.

**Fix.** It is rewritten at every change of settings, leases or epochs. The floor falls only once a spare has the longer retention, so that
holds for flags too, and for a sender that does not wait for the command. A spare's floor is stored already lowered. A command's node writes
the spare itself before it returns.

**Test.** `sim::spares::a_setting_survives_the_cure_from_the_moment_that_its_command_returns` and
`a_retention_that_no_spare_has_admits_no_record_and_its_command_fails`. Both failed before. Also the model `spare_map`.

**Cost.** A PUT, a LIST and a deletion for each map that changes a lease, so at most one a second. A raise takes two writes of the map.

**What did not work.** Writing the spare before the map looks simpler, and is wrong. A coordinator that then loses the swap leaves a spare
with an epoch that never was, which starts below a horizon that has moved on.
