# Spare ranges against a plain cutover

A new epoch cannot start before the horizon, so new writers wait up to 135 s for work. With four ranges for each writer
they could take leases at once. Both layouts were run on real processes, side by side: 3 writers that grow to 12, under
1% of Larkspur, at a 250 ms log interval and 20 to 200 ms of store latency
(`experiments/overload/spare_ranges.py`). One run each, on a machine busy with other work. Every audit was exact.

| | 3 ranges, then a cutover | 12 ranges |
| --- | --- | --- |
| Steady, 40 s: PUTs a second | 12.6 | 46.7 |
| CPU-seconds | 6.8 | 10.0 |
| Peak memory of the three, MiB | 459 | 478 |
| Sample acknowledgment, p50 / p99 ms | 326 / 748 | 374 / 954 |
| From nine nodes starting until all write | 142 s | 13 s |
| Acknowledgment over the 170 s of growth, p50 / p99 / max ms | 313 / 472 / 775 | 343 / 716 / 1,063 |

The steady p99s are the busy machine's: the generator itself was 140 to 230 ms late.

Spare ranges are eleven times quicker to spread, and cost 3.7 times the PUTs all month: for Larkspur's 12 writers about
$2,400 against $620, more than all its cores. Their handoffs also show in the tail, where a cutover does not. Memory was
expected to rise too, and hardly did, since it follows the load and not the number of tables.

The plain cutover meets the 150 s target, so it is the default. Its price is that each writer must carry the whole surge
for those 142 s. An operator who would rather pay for PUTs can run `treering scale 48`.
