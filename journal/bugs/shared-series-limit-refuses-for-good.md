# A tenant within its series limit can be refused beside other large tenants (open)

**Found by** comparing the guarantees with the rest of the manual.

**How it shows.** With one tenant at the default limit, a second loses every new series past a third of its own. A tenant with over 60% of the default
can be the largest even beside a flood, and is then refused too. The 400 says that the writer is full, and to add writers or memory.

**Cause.** All tenants on a writer share 1.5 times the default limit, which bounds its memory.

**An attempt, undone.** The shared bound gave 503, and left every tenant free until all had 4/3 of the default. The outside test of that change found it worse.
A flood took all the room, and a tenant at 38% of its limit then got 503 for one new series, as did the flood. A Prometheus repeats such a request before any other,
so the established series of both stopped. `limits::a_flood_alone_is_refused_and_no_sender_is_held_up` failed with it.

**A second attempt, not kept.** Series past the shared bound were taken, and forgotten at each flush: [the patch and its load](../../experiments/series-past-the-bound). Both tests of the issue passed with it.
One debug node of 512 MiB, with a limit of 524,288, had ten rounds of 15 s, and a flush as often. A first tenant sent 470,000 series in each. One run each, on shared cores:

| The second tenant sends | Build | Its samples refused in a round | Its 503s | A round takes | Written and not yet deleted |
| --- | --- | --- | --- | --- | --- |
| The same 470,000 | Without | 249,046 to 259,046 | 0 | 4 to 7 s | 125 MiB |
| The same 470,000 | With | 0 | 63 | 6 to 10 s | 420 MiB |
| 470,000 new ones | With | 0 | 317 | 8 to 25 s | 386 MiB |

A forgotten series cannot be counted, so the flood stored nine times its limit with no refusal, and the writer fell behind. That gives up the limit itself. Counting them takes the memory that was to be saved.

**A third attempt, not kept.** Only the new series' rows were deferred, so the rest of their request was stored, and it got 503. One debug node of 256 MiB was filled by other series, and a real Prometheus
of a tenant at under its limit then gained one series. Over the next minute:

| The new series gets | Age of that Prometheus's newest established sample | The new series |
| --- | --- | --- |
| 400, as today | At most 1 s | Absent |
| 503 | 14, 29, 44 and 59 s | Absent |
| 503 until its sample is 20 s old, and then 400 | 6 to 21 s | Absent |

Waiting frees nothing, since the others' series go on. So the 503 stored no more, and let other tenants stop established series.

**A fourth attempt, not kept.** The bound was 2.5 limits, so that any tenant fits beside one flood. Both tests of the issue passed with it. Two tenants each sent 90% of their limit to one debug node of 256 MiB, every 15 s,
and its coordinator opened an epoch. Today's bound refused 129,046 of 470,000 series in each round, with no 503. The wider one refused none, and from the third round on the series of both epochs filled the tables' memory:
in the 200 s that were left, 50 of 846 requests were stored. One run each, on shared cores.

**Why no rule does both.** A flood that has reached the shared bound has sent the same as a tenant that means to stop just short of its own limit. The first must be refused for
good, or its sender stalls, and the second must not. Only memory for every tenant's whole limit serves both.

A full writer has three answers to a request with one new series. A 2xx needs memory, a 400 is this bug, and a 503 stops that sender's established series. These were weighed too:

| Option | Why not |
| --- | --- |
| 503 for the largest only, with today's shares | A tenant at 70% is the largest beside a flood, so its next new pod would stop all its monitoring. So would any flood its own |
| 503 until a tenant has asked for more than its limit, and then 400 | A Prometheus that is held back sends nothing further, so its flood never shows |

**What was kept.** The message names the cause. Series that go on are weighed against their own tenant's limit alone, or a sender that catches up after an hour would lose them to another's flood:
`limits::a_tenant_that_is_hours_behind_catches_up_beside_a_flood`. So tenants whose series begin at different past times can pass the shared bound together, each up to its own limit.

**Test.** `limits::known_issue_two_large_tenants_on_a_writer_are_refused_nothing_within_their_limits` is expected to fail, as is
`known_issue_a_sender_that_returns_with_no_backlog_beside_a_flood_is_refused_nothing`.
