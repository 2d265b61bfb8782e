# Two teams stored one group at once, and both got 202

**Found by** an outside test of 0.6.0.

**How it showed.** One team loaded a file while another stored a lone group of the same name. Only the lone group existed afterwards.

**Cause.** A file is decided in its namespace's object, and a lone group in its own. Neither conditional write saw the other, and a file skips a group that has changed since it was decided.

**Fix.** A confined caller's lone group, and its deletion, are decided in the namespace's object too. They wait only for files and for changes of the same group. An unconfined caller's still take one write: it may replace anything, so its group counts as coming after the file. Sending every lone group that way was the other option, and would have slowed callers that cannot meet the bug.

**Test.** `teams::of_a_file_and_another_teams_lone_group_that_come_at_once_only_what_exists_is_accepted` tries 40 offsets between the two requests.

**Cost.** A team's lone group takes three PUTs of groups' objects in place of one. With a store of 100 ms, in simulated time, one took 0.6 s, and 20 at once through two nodes took 5.1 s.
