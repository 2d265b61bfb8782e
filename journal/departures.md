# One part for each departure

**Problem.** A write's cost followed how it arrived. Each request made a part for each database, and each part had its own admission, turn, zstd frame, record and
futures. Parts joined only within a tenant. A sample cost 2.3 times as much at 96 ranges as at 4, and 5.8 times at 480. And an owner that fell behind ran only its
parts, so its own gateway held requests for 4 s and refused them.

**The limit.** At 480 ranges, 300,000 samples a second in requests of 2,000 are up to 72,000 pieces, and about 7,000 parts at three departures a tick. Twice the cost at
4 ranges leaves 0.22 cores for those: say 2 µs a piece and 10 µs a part. The old cost was about 15 µs a piece. For the wide shape, 1.5 times the plain one leaves 85 µs
for each further request, and [HTTP and the kernel alone take 50](all-to-all.md) when the caches are warm.

## What was built

**Step 1: one part.** A *piece* is one request's rows for a database, a *share* is one tenant's pieces, and a part has all the small shares of a departure.
It takes one admission, turn and frame, and `Table::write_together` makes one record of it without a future for each tenant. A message is full only once its parts are large.

| Promise | How it is kept |
| --- | --- |
| Each sender gets its own refusals | A table judges each share apart, so no example can name another tenant's rows |
| Missing labels cost no further tick | The table decides without waiting, and those pieces are answered before the record is stored |
| One tenant delays no other | A share that needs files goes on alone. A part that lacks room, or fails a fence, is taken apart |
| Tenants take fair turns | A share of 16 KiB of load is a part by itself. The turn of a mixed part counts as that of one of its tenants |
| A retry counts once | Pieces keep their digests, and a share with a recent one leaves its company |

**Step 2: less for each piece, and fewer calls.** A request's rows are sorted into one list, and small parts of samples are cut from one block. Parts that lack labels go
again together, with no future each. A message's ticket rides with them, and a reply waits up to 50 ms for the other databases of its slot.

**Turns.** New requests keep a quarter of the turns. Credit already holds back all gateways alike, so a late owner has no need to stop its own.

## Figures

Nanoseconds of the write threads for a record, by `experiments/overload/departures.py`, in an optimized build without LTO. Nodes, generator and store shared three cores
of a busy machine, and equal runs differ by up to a third. All runs of steady load are listed. Step 2 also has the coding of labels as symbols, which steady load hardly uses.

| | Before | Step 1 | Steps 1 and 2 | Ratio before | Now | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Samples, 4 ranges | 818, 727, 711 | 840 | 722, 755, 675 | | | |
| 96 ranges | 1,994, 1,479, 1,685 | 1,156 | 950, 1,165, 1,019 | 2.3 | **1.46** | 1.3, missed |
| 480 ranges | 4,661, 4,028 † | 2,076 | 1,482, 1,718, 1,605 | 5.8 | **2.2** | 2, missed |
| Plain shape, two nodes | 2,883, 2,719 ‡ | 2,585 | 2,334, 2,626 | | | |
| Wide, 1,000 tenants | 7,406, 7,037, 6,871 | 6,793 | 5,592, 5,485 | 2.5 | **2.2** | 1.5, missed |

† Still working off the cold start. ‡ The plain runs met a young cluster's cutover, which flatters the ratios.
The wide shape's log fell from 38 bytes a record to 31. The changes within a step were not measured apart.

At full size, with much else changed too, `Await` calls at the peak fell from 18,300 a second to 800. `Write` calls stayed at about 40,000: they follow gateways times
owners times departures.

Past capacity, by `experiments/overload/past_capacity.py`, with all nodes on one core, one run each:

| Offered, in lines and spans a second | 32,000 | 65,000 | 130,000 | 260,000 |
| --- | --- | --- | --- | --- |
| Stored before | all | | 28,500 | |
| Stored now | all | all | 53,200 | 53,400 |

So it levels off, about a fifth under its best, while it also refuses 4,000 requests a second. With three gateways and one overloaded range, the gateways
stored 0, 26 and 39 requests a second before, and 36, 23 and 31 now.

By protocol: one node with 12 ranges at 30,000 records a second, one run each. Microseconds of the write threads:

| | Small: records a request | µs a request | µs a record | Large, about 1,000: µs a record |
| --- | --- | --- | --- | --- |
| Remote write 1.0 | 6 | 116 | 18.5 | 1.7 ‡ |
| Remote write 2.0 | 6 | 124 | 19.8 | 1.9 ‡ |
| OTLP samples | 200 | 770 | 3.8 ‡ | 2.5 ‡ |
| Loki push | 9 | 197 | 22.0 | 5.6 |
| OTLP lines | 9 | 182 | 20.3 | 6.2 |
| OTLP spans | 10 | 174 | 17.6 | 3.6 |

## Wrong guesses, and what was not kept

- **That the wide shape's cost was in its parts.** Step 1 took 4% off it. Each further request cost about 290 µs, and now costs 210. The profile is flat: apart from
  zstd, no function of the product's has over 3%. The allocator has 13%, and the kernel, the runtime and HTTP 7 to 10% each.
- **That decoding small requests in groups would find warm caches.** With each held to the next 10 ms (`experiments/overload/decode-in-groups.patch`), the wide shape took
  6,485 and 5,029 ns, against 5,828 and 5,050. HTTP and the wake-up for the socket are not grouped by it.
- **Leaving out the late departures to a writer whose lag varies.** At full size no fewer calls could be seen, and it makes a likely miss of the tick a sure one. It was removed.

By reasoning, and not built:

- **Taking a mixed part apart whenever it must wait for a turn** would be exactly fair, but would make records dearer just when cores are short.
  The price is that thirty or more storms, each small in every part, share their turns with quiet tenants.
- **Giving turns to the oldest work** would starve a gateway all the same, since only a few of a flow's requests are in line at once.
- **Keeping only the compressed body, and decoding it again when labels are asked for.** Copying memory is 12% of a sample, probably most of it labels, and a second decoding
  costs about three times that. It loses once a third of the requests have a new series, as in any incident. Hashing labels as they were sent would change series' identities.
