# Seeds: a new epoch inherits its series

**Problem.** [Introductions](introductions.md) kept a cutover from making every series new, but they went the long way: an owner named series in its replies, and gateways sent their labels on.
That put work on every write in the two minutes before a cutover, and missed series that had no sample then. They also had to fit under the tenant's limit. So there were a pace, three rounds and a
rank of seniors to decide who was left out, and [established series were still refused](bugs/slow-series-refused-after-cutover.md).

## How series get there

| Option | Verdict |
| --- | --- |
| Gateways, at the old owner's request | 0.4.0 |
| The new owner reads the old databases' files | Reasoned. It misses unflushed series, and files do not say which are idle |
| The old owner writes a file of labels for each new database | Reasoned. It is the cheapest in CPU, but a manifest then gains series that its log never had, so followers need a second way in |
| **The old owner reads its labels back, and sends them as parts** | Built. The new owner logs them, so takeovers and followers need nothing new |

An owner sends what each database has gained since its last turn, once for each map. So series that begin during the ramp are seeded too, and seeds pass through an epoch that has not begun.

**Order matters.** Files are sorted by metric, and the first plan was to send seeds in that order. But a log record names no series whose ordinal follows the last one, and a table finds such a series
with no look-up. Seeds are therefore sorted by their old ordinals. The price is that one database's labels are held decoded meanwhile, at about 100 bytes a series.

## The limit

| Rule | Verdict |
| --- | --- |
| Seeds fit under the limit | 0.4.0. Some established series must go |
| Seeds count as they did before the cutover | Reasoned, and the simplest. But a tenant that replaces its pods at a cutover would be refused, which the `cutovers` scenario forbids |
| Seeds are always taken, and count from their first sample | A runaway gains a limit at each cutover |
| **The same, but new series stop where they and the last epoch's seeds make twice the limit** | Built |

The old argument that no rule does all still holds. This one gives up new series of a tenant that had more than its limit in the last hour, which is what a limit is for.
A seed that has missed a whole epoch holds no place, but is not refused if it comes. Memory alone bounds seeds, at twice the default limit.

## Results

Two nodes and their load shared three cores, with 1.8M series and 30 s of notice. Each version ran once, and both audits were exact. **Seeds are no cheaper than introductions were.** Their gain is in the limit, and in what a write no longer does.

| | Introductions | Seeds |
| --- | --- | --- |
| Acknowledgment p99 in the notice, and after it | 503, 583 ms | 559, 525 ms |
| Nodes' CPU over 45 s | 36.0 s | 35.6 s |

## Tests

`metrics/tests/storage/seeds.rs` has the three cases that were expected to fail, and a runaway through five cutovers.

## Under load

Seeds went as fast as 16 batches in flight allowed. On three nodes of one core with 1.1M series that filled every core for five seconds, in which a quarter of the writes were late.
They are now spread over half of the notice. Late writes in those 20 s fell from 5.6%, 6.0% and 2.9% to 0.2%, in one run. Giving bursts of writes the core did as much in another run, with no pacing.

The bound is now on series in flight, since a batch holds one tenant, and 1,000 small tenants in eight databases would have needed 200 s. A batch that times out is sent again alone, where it used to restart its database's round.
