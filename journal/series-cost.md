# What a matched series costs

**Problem.** In an incident a third of the queries are about a few services of over 100,000 series, with windows of 5 to 50 samples.
So the cost of a series counts more than that of a sample. The old reader gathered pieces block by block and then copied them into
series, and 45% of a scan was `memmove`.

**Roofline.** For a 5-minute `rate` over one flush and the unflushed table: about 1.5 ns for each of 50 samples, two cache misses, a
hash probe and a row of labels. That is about 250 ns on a quiet core.

Figures are CPU for `sum by (le) (increase(…[5m]))` over 27,000 series, from `density recent 3000`, on a busy machine where one binary
gave 938 and 1,127 ns in two runs. So only large steps can be told apart, and the profile's shares say more than the totals.

| Step | ns a series | Share of the profile that it removed |
| --- | --- | --- |
| One series at a time into a buffer that is used again, with only the labels that the aggregation needs | 938 to 1,127 | `memmove` is 2% |
| A loop of its own for unflushed floats, which keeps the value as an integer; series that show the same labels share one text, and its group is remembered; one pass finds both falls and stale markers | 754 | Unflushed decoding went from about 230 ns to 130, and grouping from about 80 to 10 |
| Landmarks, prefetching of unflushed series, and no test of rows in a block that matches whole | 643 to 665, at 47,000 and 149,000 series | Waiting for unflushed series went from 15% to 2% in the incident |

The first figure was 1,557 ns, from a build without link-time optimisation, whose many code units leave iterators as calls. It says
nothing of a release.

**Landmarks.** A plain block's directory was parsed whole when it was opened. That was right for a service, but a sum over one cluster
takes a fortieth of every block, and parsing was 12% of all query CPU in the benchmark's incident. A landmark every 16 series costs
1.5 bytes a series.

**Shared scans.** What is left is mostly cache misses and decoding, and it is paid again by every query, though the same few selectors
are asked many times a second at different milliseconds.

| Option | Gain | |
| --- | --- | --- |
| Keep a selector's resolved series | Matching and joining are about 15% of the profile | not built |
| Keep each series' rate up to date as samples arrive | Nearly all, but it is a second evaluator that must stay exact under late data | not built |
| **Tasks that arrive during a scan go together in the next** | Of 16 at once, each takes 21 ms in place of 96 | built |

It adds no wait where nothing is running, and grows with the load: a slower scan gathers more tasks. One node of 3 cores took
`bench --scale 0.04 --signals metrics --incident 50s --ramp 30s --dashboards 20`. Between two builds, which differ in landmarks, shared scans and
the table's own prefetching and index, queries at the peak went from 1.8 cores to 0.95, and dashboard p99 from 876 ms to 105. Those three
were not timed apart.

**Flushes stay unmerged for six minutes.** Merging the newest would make every rule decode blocks of 300 samples a series for 50,
and from a cold cache.

**Written files have their own part of the cache.** In the block cache a new entry starts in a queue of a few percent of the
capacity, so once that was full a 40 MB flush would be the next to go. This is from reading the library, and was not measured.

**Given up.** Opened packed blocks are no longer cached, as they took four times their stored size. A resend of flushed samples takes 17 µs a sample in
`sample_stages 100 2400 50`. The old code took 27, but was built without link-time optimisation.
