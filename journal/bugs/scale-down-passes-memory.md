# The last node passed its memory when most of some full nodes left

**Found by** the outside test of the fixes of memory.

**How it showed.** Four of five full nodes were stopped, and four others started 45 s later. The one that stayed took 325 MiB of 256, and in a larger case 561 of 512.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| A handoff loads through a follower, and a follower that loads neither looked at memory nor could be shed | It loads only into free memory. If there is none for 10 s, or it runs out, it declines the handoff, and the owner serves on | `sim::memory::a_full_writer_loads_nothing_that_it_is_handed_and_the_owner_goes_on` |
| With no headroom, a writer's limit is what it holds. Every tenant but the busiest may pass that limit, and so raised it | With no headroom it refuses every part | `a_process_with_no_memory_left_refuses_quiet_tenants_too` |

**Cost.** A node whose databases nobody has room for takes up to 96 s to hand over before it stops. A quiet tenant is refused with the others above 85% of `--memory`.

**What did not suffice.** With the first fix alone, a debug build still took 296 and 248 MiB of 256, and 548 of 512.
With both it took 465 of 512, in one run. The case of 256 MiB was not run again, and a standby that takes over still unpacks its lines and spans without a look at memory.
