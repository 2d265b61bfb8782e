# A runaway service gets half of its tenant's streams, and memory does not rest on the limit

**Problem.** A request id in a label made 30,000 new streams a second. Compaction held every input's index, and took a 1 GiB node
to 4.8 GiB, again after each restart. `/labels` and queries held them too, uncounted.

## The limit

Most clusters have one tenant, so a limit for the tenant alone would refuse every new pod of every team. A second flag for
services would need tuning. Instead a service gets a new stream only while it has fewer than its tenant has left: one offender
stops at a half, two at a third each, and room always remains. Streams that are active are never refused.

The count is for a writer and not for a database, since a writer holds several and memory is the writer's. It keeps 8 bytes of hash
for a stream, in two periods of 10 minutes, and forgets a period at once. Labels are not kept there, so no flush or write is needed to
free anything, which is what wedged the table of samples. A new owner starts empty and may admit a further half.

## Memory, whatever the limit

Streams come and go, so over days any number can be stored.

| Holder | Bound |
| --- | --- |
| Compaction | The planner sees a file as 42 times its decoded index, if that is more than its size, so a job holds 96 MiB of indexes |
| `/labels`, `/series` | Files are visited a few at a time, and only the distinct answers are kept, and charged |
| Other queries | Indexes beyond 16 MiB are charged, so the query fails and not the node |
| Other services' queries | They read only their own partitions of an index |

Weighing every file that way was a wrong guess: small closed databases were then no longer merged into one run, which the model test
caught. It now applies only once a database's indexes pass 96 MiB together.

## Figures

One node with `--memory 1GiB`, 30,000 new streams a second by Loki's JSON push, beside a calm service with ten new pods a second.

| | Default limit, 40 s | Limit lifted, 200 s |
| --- | --- | --- |
| Streams stored | 65,526 | 6,000,000 |
| The calm service's writes refused | none | none |
| Peak resident memory | 112 MiB | 615 MiB, through 14 flushes and 13 compactions |
| `/labels` | 0.03 s | 1.8 s |
| A count of the calm service | under 0.01 s | 0.01 s |
| A count, or `/series`, of the offender | 0.03 s, 0.13 s | 422, naming `--query-memory` |
