# One command took effect twice, and undid a later one

**Found by.** A later outside test of the core.

**How it showed.** `--retention 4d --delete-older` went through a node that was then paused. The operator raised the retention elsewhere, in
time. The node woke, and it was 4 days again. The simulation showed the same of `scale`.

**Cause.** A node sends a command again until it sees a map with its values, and the coordinator obeyed each copy.

**Fix.** A command names the generation on which it was given. The coordinator drops it if the settings have changed since. Of earlier terms
it knows only the last change of any kind, and goes by that.

**Test.** `sim::settings::a_command_that_is_sent_again_undoes_no_later_one`, which failed before.

**Cost.** Of two commands at once, or one that spans both a change of leases and an election, one may fail after 20 s and must be given
again.

**What did not work.** Comparing with the values that the command first saw fails in the likeliest case, where the later command puts those
very values back.
