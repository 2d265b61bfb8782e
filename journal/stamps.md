# One rule for kept results

**Problem.** Four outside tests found a cache that hid acknowledged records with no fault: [two](bugs/long-graph-misses-late-line.md) by shared runs, [one](bugs/slow-search-hides-new-epochs-lines.md) by a timeline, and [one](bugs/zoomed-trace-search-misses-trace.md) by a helper's page.
Steps, shared runs, timelines and hot views each proved a result true in a way of their own. A proof belonged to a question, but each task surveys only its own times, so one task vouched for what it had never looked at.

## The rule

A kept piece carries the stamp of one survey, which covered its time. Whoever uses it checks that stamp against a survey of its own, which must cover that time too. A survey knows its time, and both conditions are asserted.

The tickets of shared runs are gone, and so are the merging of stamps and the hot views' own comparison of surveys. Shared scans stay, since each of their tasks is computed.

## The guard

`crates/query/tests/kept` runs the three real workers through their HTTP routers, on a paused clock. A seed decides how long each survey, snapshot and call takes, which tasks get helpers, which run out of memory, and how small the cache is.
Up to eight tasks of one question run among late writes, deletions, a moving floor, flushes and cutovers, over an archived epoch and HA pairs. A fifth of the surveys that may are answered by a stale manifest, as when an owner is silent.
Each cell of an answer must lie within what the changes since its ask could make of the uncached one. Where changes do not add up, as for rates and searches, an answer is judged only if none of them changed it.

| Failing seeds on 0.6.0 | LogQL | TraceQL | PromQL |
| --- | --- | --- | --- |
| One ask at a time, with scattered ends | 4 of 600 | 2 of 40 | 0 of 120 |
| Panels refreshed together, and a write and an ask right after each cutover | 14 of 180 | 6 of 120 | not run |

The first version was too even: the bugs need tasks that end alike and begin apart. After the fix, 2,000 seeds of LogQL and 1,000 of TraceQL passed, and all but three of 1,380 of PromQL.
Those three were the test's own faults, and pass without them: it wrote below the floor and into deleted times, which a cluster refuses, and its limit cut a graph's series. The last looked for a while like a hot view that showed deleted samples. The test's databases are in one process, so it does not cover the node's reader.

## Choices

**Which pieces a survey renews.** Renewing only the survey's own time was the first plan. A short window that moves would then leave one stamp behind for each ask, thousands in a timeline of two hours.
But a database's changes are whole up to their revision, whichever times were asked about. So a survey renews all pieces of the epochs that it looked at, and a question has about one stamp for each epoch. Only *using* a piece needs the survey's own time.

**Short windows survey less.** They used to survey all steps of the entry, since it had one stamp. Now a panel of five minutes asks no node about the epochs of an hour-long one.

**A crowd.** Each task surveys before it waits. The next run takes a new survey, which is then later than all of theirs, so it still serves them all.

**The floor.** A ticket had let a task take a result with another floor. A stamp does not, and the floor moves with every nanosecond. Searches of whole traces depend on all times, so they lost all sharing.

| 24 clients ask one such search, in ms of CPU each | Nothing has expired yet | Records are expiring |
| --- | --- | --- |
| 0.6.0 | 16 to 18 | 16 to 20 |
| A floor that moves where nothing was ever written voids nothing | 2.6 | 107 to 127 |
| And [a query's present](bugs/cached-count-differs-at-retentions-edge.md) is a whole second, whose tasks share runs | 2.5 | 4.3 |

The rounding hides expired records up to a second later. A search that takes many seconds now runs once or twice for each second in which it is asked, where 0.6.0 ran one at a time.
Letting a task accept any floor from the time of its wait was rejected, as a ticket by another name.

## Cost

Three nodes on three cores held an hour of 1,500 series, 200 lines a second and 20 spans a second, in three epochs, beside a live sender. Seven panels covered steps, standing sums, seconds and pages.
Both binaries were development builds, which took turns on a busy machine: 0.6.0's commit twice, and the fix twice before the rounding and once after it. Calls vary with which nodes own the ended epochs.

| For each query | CPU before, ms | After | Surveys sent to other nodes, before | After | Median before, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| Moving panels of 5 minutes | 9.7 to 11.7 | 7.0 to 7.9 | 1.5 to 1.9 | 0 | 13 to 15 | 5 to 6 |
| Graphs of an hour | 15.7 to 17.8 | 16.0 to 17.9 | 4.1 to 4.4 | 2.1 to 4.4 | 28 | 29 |
| Both lengths, 8 clients | 6.0 to 6.1 | 4.7 to 5.4 | 1.5 to 1.6 | 0.8 to 1.6 | 46 to 47 | 42 |
| 24 clients, one PromQL graph | 2.4 to 2.6 | 1.8 to 2.9 | 0.5 | 2 to 4 | 49 to 51 | 41 to 49 |
| 24 clients, one LogQL graph by steps | 16.7 to 18.7 | 16.8 to 20.2 | 4.4 to 5.1 | 3 to 7 | 147 to 161 | 145 to 185 |
| 24 clients, a PromQL graph that reaches the floor (after the rounding) | 2.8 to 4.3 | 3.9 | 0.5 | 2.1 | 76 | 59 |

No query made a GET in any run, since the files were cached. Other calls did not rise. So the price is a survey for each member of a crowd, which is a call of about a kilobyte to each other owner.
