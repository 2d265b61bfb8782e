# An idle small node answers a large request with 503 for ever (fixed)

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

Decoding and storing a request in pieces would take it. That was not built: a line's identity and a delta's place rest on their whole request.

**Fix.** The 503 becomes a 413 once the same request, known by its tenant and a hash of its body, has found too little memory at every attempt for 10 minutes. By then every query and flush that held any has ended. The count starts again if one as large gets its memory,
or if a small one does not, which shows an overload. So the sender is told the cause, and goes on.
My first version kept one count for the node, so that one hopeless request would have had others refused at their first attempt. A second reader found that.
A body that did not even fit while it arrived had no hash, and so got 503 for ever. It is now hashed as it is discarded: `a_body_that_never_fits_while_it_arrives_is_refused_for_good_too`.

**Test.** `admission::tests::a_large_request_is_refused_for_good_only_once_waiting_has_proved_useless`. It takes the headroom as given.
