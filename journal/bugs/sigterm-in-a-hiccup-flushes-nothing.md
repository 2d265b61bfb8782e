# A last node gave its flush up after 5 s, and exited with 0

**Found by** an outside test of backups.

**How it showed.** The store refused files for 7 s while the only node stopped. The node logged nothing and exited with 0, and the backup had none of its 100 acknowledged lines.

**Cause.** The flush had 5 s, and its outcome was ignored. It had been written to spare the next start a replay, and the manual later came to rely on it.

**Fix.** The flush is cut short after 5 s only if another writer says that it stays. Otherwise it has 100 s from the signal, and then goes on for as long as a file is stored each minute.
A node that gives up names the databases and exits with 1. While it waits it logs them every 5 s, since a supervisor may kill it first.

**Test.** In the simulation's `stops`: the seeded test, in which the store fails in five ways for up to 40 s, `a_flush_that_goes_on_storing_files_is_not_given_up`, and `a_node_names_what_it_could_not_flush_and_the_next_stop_makes_up_for_it`.

**Cost.** With the store gone for good, the last writer needs 100 to 110 s to exit, where it needed at most 24.

**What remains.** Only stored files count as progress. An opening that replays for over 100 s, with no other database flushing, is given up and named.
