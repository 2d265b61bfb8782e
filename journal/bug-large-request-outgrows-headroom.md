# An idle small node answers a large request with 503 for ever (open)

**Found by** a lead from an outside test of the series limit, and then shown on a real node.

**How it shows.** A node with `--memory 128MiB` and 100,000 series gets one request of 50,000 series, of 8.5 MB. Every attempt in 20 s got 503, with no other load. One of 5.4 MB is stored, and one of 12 MB gets 413.
Nothing is lost, but that sender makes no progress.

**Cause.** A request gets 413 if it needs over 45% of `--memory`, which is 57 MiB, and 503 if it needs more than the headroom. The program alone has 53 MiB resident, and with its series the headroom is 29 MiB.
A request between the two fits neither rule.

**What was done.** The 503 said only that memory was in use. For a large request it now asks for smaller batches: `a_large_request_that_finds_no_headroom_is_told_to_shrink`.

| Weighed | Why not |
| --- | --- |
| 413 when no other request is in flight | The headroom also goes to queries, flushes and replays, which end, and another node may have room. Senders drop what gets a 413, so a wait would become a loss |
| A lower bound for 413 | It drops requests that an emptier node stores today |
| Take it anyway | The node can pass `--memory` |

The cure is to decode and store a request in pieces. That was not built: a line's identity and a delta's place rest on their whole request.

**Test.** `admission::tests::known_issue_an_idle_node_takes_a_large_request_or_refuses_it_for_good` is expected to fail. It takes the headroom as given.
