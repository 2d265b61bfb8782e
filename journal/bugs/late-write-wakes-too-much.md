# Nine late samples stopped every tenant's metrics

**Found by** the outside test under stress (`late_write_wakes_too_much`).

**How it showed.** A node of 1 GiB had 600,000 series, and nine dormant epochs with as many. One request with a sample for each of them got
another tenant's every write refused, for as long as it was retried. It was never acknowledged itself.

**Cause.** The coordinator woke every database that was asked for, and an open one holds all of its series, which no flush frees. Retention
could wake as many at once.

**Fix.** It has two parts.

- Writers report what each database holds beyond its unflushed records. The coordinator takes a dormant one to be like the largest that
  are open. It wakes up to one epoch's worth if that fits at all, and more while the writers stay under five eighths of their share. At most
  two epochs load before anything is known of them, and one database may always wake (`coordinator/wakes.rs`).
- With that alone the request is never acknowledged, since each retry needs all nine awake together. So a gateway remembers which parts of such
  a request are stored, by a hash of their bytes, and its retry sends only the rest (`gateway/receipts.rs`). It forgets them when the request
  succeeds, after 10 minutes with no retry, and [whenever records may have been removed](resend-skips-lost-part.md).

**Result.** In the script's 7 minutes none of 527 live writes is refused, and the peak is 311 MiB, not 811. The late request was still waiting then.
With `--quiet-after 3s --query-timeout 1s` it is acknowledged after 170 s, in five turns.

**Tests.** `dormant_databases_wake_in_turn_while_live_writes_go_on` holds three times the budget without the first part, and is never
acknowledged without the second. `small_databases_wake_together` bounds the cost.

**Cost.** A request that spans over two dormant epochs takes a few more writes of the map, and may get one 503. One that does not fit gets 503
for as long as its databases take turns, and a turn is 2 to 5 minutes, until the last has gone dormant again. Through several gateways,
each must see every part stored. The map is written about once a second meanwhile.

**Left.** A part that has refused
records gets no receipt. The root is that a late sample needs its
database's every series in memory.

**Rejected without building.**

- Making the writer's openings wait. Queries wait for an owner that is opening, and read a dormant database with none.
- A size for each dormant database in the map. That changes the map's format, and those that are dormant already would have none.
- Opening an ended table without its series. It is the real cure, but changes how samples get their ids, where a mistake gives wrong answers.

**Two more cases,** from a reading of the code.

| Case | Fix | Test, which fails without it |
| --- | --- | --- |
| Two old epochs that are far larger than any open one loaded together, and held 90% of the share | The coordinator remembers what each database held when it was last open. An epoch that it has not seen open loads beside no other, and one that is closing still counts | `so_do_those_that_are_far_larger_than_any_open_one` |
| Room went to the oldest epoch that was asked for, so two that took turns kept a third waiting for ever | It goes to the longest waiting, which keeps its place for a minute between retries | `older_epochs_that_are_asked_for_again_and_again_let_a_newer_one_wake` |

After a change of coordinator, a request that spans several large dormant epochs now needs a write of the map for each, and may get a 503 meanwhile.

Turns that never ended were [a bug of their own](open-old-epoch-starves-wakes.md).
