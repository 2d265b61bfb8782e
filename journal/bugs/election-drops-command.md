# An election made a running command fail

**Found by** a lead from an outside test, which the simulation showed.

**How it showed.** A lease moved while `treering settings` or `treering scale` was on its way, and then the coordinator died. The command failed after 20 s, and changed nothing.

**Cause.** A command [must not undo a later one](resent-shortening-undoes-raise.md), so it names the generation on which it was given. A new coordinator knows only when the map last changed in any way, and dropped every resend.

**Fix.** The node that sends a command follows the map, and names the last generation up to which it has seen the setting unchanged. If it misses a generation that may have changed it, as in a pause, it names no later one, and the command can fail as before.

**Test.** `sim::settings::and_one_that_follows_a_change_of_leases` failed before. `a_command_that_is_sent_again_undoes_no_later_one` is the control.

**Cost.** The node polls the map without rest for all of a command, where it did for most of it.
