# Slack for acknowledgments: a first try

**The four changes below are in `experiments/stolen-time/slack.patch`,** with their tests, and "now" means with that patch. All but the smaller release have [since gone into the product](missed-ticks.md), the further slot in a simpler form.

**Problem.** At full size the acknowledgment p99 was 1.27 s, against a gate of 500 ms. [The runs](where-the-time-goes.md) showed two causes outside the faults.
While waves of new series fill the cores, every write is late, although few requests have new series. And the steady p99 rose from 507 to 682 ms as the machines' hosts took 4 to 12% of their time. Those late writes seemed to wait 200 ms for their tick.

**The limit.** A tick of 200 ms and a PUT of up to 200 leave 100 ms for all else. A request waits for every owner, so one queue of 100 ms anywhere makes it late.

## New series give way

A part that has reached its owner went ahead of all new requests, so that no work is wasted. A part of new series costs many times as much as a usual one, so a wave of them stood in front of the other parts, and left the owner's gateway a quarter of the cores.
Now the gateway marks a part in which most rows carry their labels. Its owner queues it with its tenant's new requests, where its time counts four times. So it keeps a share, and its cost falls on the requests that caused it. Only the weight of four was measured.

Three nodes, their generator and their store shared three cores of a very busy machine, at a tenth of Larkspur. The builds ran in turn. The figures are of 19 s in which pods arrive in bursts, with about 5,900 writes:

| | Before | This alone | With the next section's slots |
| --- | --- | --- | --- |
| Writes over 500 ms | 1,290, 1,195, 929 | **481, 623 †, 377** | 412, 442 |
| Mean wait to be decoded, ms | 131, 97, 69 | 11, 35, 7 | 9, 10 |
| Mean wait for a table, ms | 24, 34, 22 | 82, 180, 66 | 68, 80 |
| Mean of the whole wait, ms | 465, 438, 388 | 396, 527, 360 | 374, 382 |
| Slots a log and second | 5.19, 5.32, 5.19 | 5.18, 5.12, 5.16 | 6.05, 6.14 |
| Late in the cold start, of about 2,450 | 134, 1,327, 0 | 21, 775, 597 | 827, 811 |

† Only 4,386 writes ended in that run's 19 s, and the nodes used 25 CPU-seconds against the usual 30. Other programs probably took the cores.

So fewer writes are late, and **those with new series wait longer.** The share that is late is still far over 1%, and the cold start shows no gain: it was worse in two of five pairs, amid much noise. Under steady load no write was late with any build, at 5.0 to 5.1 slots a second.

## A slot for every missed tick

[The further slot](one-departure.md#a-slot-for-those-that-missed) left at most once a second, and 40 ms after the first miss. Now it leaves whenever a write has missed its tick and would be late with the next, a fifth of a tick later. A log whose recent slots took over 220 ms counts that time as lost already.
It still stays away for a second after a write that is late anyway, and at a store that throttles.

Measured alone, in the simulation, with one seed (`late_writes_by_steal`, and `writes_that_miss_their_tick_get_a_slot_before_the_next`). Each cell is before, and then after:

| Nodes | Time that each machine loses | Writes over 500 ms, % | p99, ms | Slots a log and second |
| --- | --- | --- | --- | --- |
| 6 | One stalls for 80 ms, twice a second | 0.24, **0** | | 5.02, 5.02 |
| 12 | None | 0, 0 | 423, 423 | 5.02, 5.02 |
| 12 | 15%, in stalls of 12 ms | 0.22, **0.06** | 472, 470 | 5.10, 5.28 |
| 12 | 20%, in stalls of 20 ms | 3.9, **1.9** | 572, **516** | 5.53, 6.30 |
| 24 | None | 0, 0 | 352, 352 | 10.10, 10.10 |
| 24 | 15%, in stalls of 12 ms | 0.02, 0.01 | 443, 436 | 9.98, 10.00 |
| 24 | 20%, in stalls of 20 ms | 1.02, 0.96 | 501, 499 | 10.02, 10.48 |

**It halves the late writes of 12 nodes, and does next to nothing for 24,** whose tick of 100 ms already affords a miss. Under the heaviest steal 12 nodes still miss the gate.
Calm machines pay nothing. Robbed ones make 4 to 14% more PUTs, which is $27 to $110 a month for 12 logs. A wave of new series makes about 17% more while it lasts.

## A wrong measure

A write's wait for its tick was taken to end when the log's *last* stored slot left. When a slow PUT landed together with later ones, the store's time thus counted as the tick's.
With a tick of 50 ms the mean wait for it came out as 62 ms. A write is now timed by the slot that took it. So the 200 ms above were overstated, by an unknown amount.

## A smaller release

In a planned handoff, writes wait while the owner's release travels. It carried the database's last six slots, although the successor had followed most of them. The successor now names the first slot that it lacks. If it names too late a one, it reads the rest from the bucket.

In the simulation, as 2 loaded writers become 8, a release fell from 46 kB to 11, 14 and 14 kB on three seeds. **The longest write did not change** (373 to 391 ms), since the simulation's links take no time for bytes. No gain in waits has been measured.

## The wide shape

Its target is 1.5 times the plain shape's write CPU, and it [costs 3.7 times](one-departure.md#small-requests). One profile of the write threads, of 8,067 samples on a busy machine (`departures.py wide`), sorted by the functions' names:

| Allocator | Kernel | Runtime and locks | Decoding | zstd | Tables and log | HTTP | Copying | Gateway, intake and turns | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16% | 12% | 12% | 10% | 8% | 7% | 6% | 5% | 5% | 19% |

No function of the gateway or the intake has 0.5%. The target needs 60% to go, so **it is still missed, and nothing was changed.** The next step is to count a small request's allocations by their callers, which this profile does not show.
