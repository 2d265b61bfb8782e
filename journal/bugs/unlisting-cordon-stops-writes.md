# The cordon for listings stopped writes that needed none

**Found by** the outside test of [that cordon](unlisting-node-keeps-databases.md), which caused it. It was never released.

**How it showed.** Listings failed on most writers, and nothing else was wrong. In simulation writes then waited until listings worked again, 181 s, with three or four of five
writers, and with both of two beside nodes of other roles. With one of five they waited 3 s.

**Cause.** A writer needs no listing for what it has open, but was cordoned all the same. Its controls were any two members, and its databases went to writers that could not list either.

**Fix.** A member is tested only while it owns or is being handed a database that it has not opened, and its controls are the other writers. All must pass. If it owns a current one, nearly every
request fails already, so half of the writers are enough, and an heir that cannot list is cordoned in its turn.

**Tests,** in `sim::listings`. `writers_that_have_nothing_to_open_need_no_listings` failed before. `two_that_cannot_list_give_up_what_they_inherit_to_the_others` guards the second rule.
At first only owners were tested, and the outside test showed a stop that took 52 s for it: `a_successor_that_cannot_list_holds_up_no_stop` failed then.

**Where too many cannot list for a cordon,** writes to what one of them had to open still failed. Such writers are now shunned (`coordinator/shunning.rs`): they keep what they have open, and the rest
goes to writers that can list. `so_do_most_writers_to_the_one_that_can` failed before.

**Cost.** Writes wait about 15 s for a cordon or a shunning, and again after an election. While a listing holds an opening up, every writer lists once in 2.5 s. One writer may get all new databases.
