# Lines that nothing identifies

**Problem.** Four known issues had one cause. A line with neither a position nor an `Idempotency-Key` can be a resend or a new line, with the same bytes in both cases:
[identical requests](bugs/identical-lines-merged.md), [a twin that looks like part of a resend](bugs/joined-twins-go-unnamed.md), [the offsets of pages](bugs/page-offsets-merge-lines.md) and
[whole seconds that are batched anew](bugs/rebatched-whole-seconds-double.md). `origin.rs` had gained a guess for each case that was found, and each guess only moved the error to another history.

| Option | Verdict |
| --- | --- |
| More guesses | No. Each entry above gives two histories with equal requests and different right counts, so any rule is wrong for one |
| Decide by the transport: a second request on a connection whose last reply was read is no retry | Wrong behind a pooling proxy or a collector, where it would double acknowledged lines |
| Keep every copy | Doubles every retry |
| Refuse such lines for all | Loki's agents send neither a position nor a key, so they would lose every line |
| **Refuse them for a tenant that asks** | Chosen |

**The limit** is `reject_unidentified_lines`. The gateway refuses each such line as `unidentified`, and stores the rest of its request. It confirms the limits with the bucket first, as for other refusals by a limit,
so a gateway that slept through the limit's removal answers 503 and loses nothing.

A bare `offset` does not pass, since it may be a page's. Nor does an `observed_timestamp`, which is new each time that a file is read.
The limit is only in the stored limits. In a node's own file it could differ between gateways, and then it would promise nothing.

**What Loki does.** Its ingester drops an entry whose time, text and metadata equal those of the stream's last one, even within one request (`validateEntries` in `pkg/ingester/stream.go`, read in December 2026's source and not run).
So it merges all the neighbouring twins that Treering merges, and more.

**Cost.** An import into such a tenant is refused for lines without a position, and says so. A sender that gives two lines one position, or two equal requests one key, still has them merged.

**Test.** `a_tenant_that_rejects_unidentified_lines_counts_each_line_exactly_or_refuses_it`. The four issues' expected failures are now tests of the documented counts, and `a_position_tells_apart_two_histories_that_otherwise_send_the_same_requests` sends both histories.
