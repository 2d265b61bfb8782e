# A real company's shape at full size

**The question for separate machines.** The wide shape has Larkspur's rates from 90M series in 1,000 tenants, with small senders, deploys, more rules, look-ups and whole dashboards. On a3b33d0d, 24 writers acknowledged only 55% of its records.
Do 18 writers of 4 cores in three zones carry it now, also when a zone is lost, and if not, what gives way? Its tables alone would fill one machine of 32 cores.

## Method

One run of 81b0689c, on 18 writers of 4 cores with `--memory 12GiB`, 8 stores and 8 generators. Each machine ran `scripts/fleet/play.py --zones 3 --bench-flags='--shape wide' --seed 105`, changed for this run so that all writers found the cluster, no incident comes,
and the six writers of one zone are killed at second 210 of 270. That change is now `--schedule zone-loss`.

## Result

**Every record was acknowledged, and the audit found each of 985 million once.** No answer was wrong. But only the steady writes met their gate.

| Phase | Seconds | Acknowledgment p50; p99, ms | Query p50; p99, ms | Failed queries | Cores | Computing | Node's kernel time | Tunnel and interrupts | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 90 | 300; 16,400 | 188; 4,840 | 819 of 26,364 | 39 | 41 | 14 | 16 | 5 | 25 |
| Steady | to 208 | 262; 368 | 151; 2,150 | 421 of 92,755 | 36 | 42 | 8 | 16 | 3 | 32 |
| A zone is lost | to 230 | 402; 6,650 | 2,070; 9,690 | 10,291 of 17,171 | 29 | 47 | 11 | 19 | 4 | 18 |
| On 12 writers | to 270 | 365; 4,470 | 1,700; 7,140 | 16,036 of 31,488 | 29 | 50 | 11 | 21 | 6 | 12 |

A dashboard of 20 panels had a steady p99 of 7.6 s, against a target of 1. The nodes held 112 GiB, and their traffic between zones would cost $2,360 a month, against a target of $1,800.

## What gives way

- **Twelve writers cannot carry it.** The steady load takes 36 cores, and twelve of these machines give their nodes about 30. Writes come first, so queries fell from 13 cores to 4. The loss of a zone is a matter of cost, and not of failover.
- **The steady queries' profile is led by look-ups in unflushed labels:** `memcmp`, `Pair::label` and `Picker::pick`. Why a few seconds fail queries while a third of the time is idle was not traced.
- **The cold start is led by the first touch of pages,** as 65 GB become resident in 35 s.
- **The suspects were not tried.** The benchmark sets no limits for tenants, so none were dealt.
