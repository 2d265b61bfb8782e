# A taker's table can be begun anew just before it has loaded (open)

**Found by** the simulation, in about one seed of a hundred: six of eight nodes stop at once, and each table takes 16 s of its taker's link to load.

**How it showed.** A taker's load started over when it was almost done, while another of that node's tables was loaded again too. They shared the link, the handoff ran out its 45 s, and the database was taken by force.
That opening took 3 s more. No record was lost, and no client got an error.

**Cause,** inferred from the times of the loads and not confirmed. A follower that meets a flush which it cannot repeat opens its table anew (`Step::Reopen` in `follow/refill.rs`), and drops one that is still loading.

**Test.** `recovery::most_nodes_leave_at_once_at_the_pace_of_their_new_owners_with_no_wait_over_2_s` then counts five handoffs for six. Seed 6 shows it at b79a8ef2. Any change to the simulation's draws moves the seed, and `TREERING_SHIFT` tries others.
