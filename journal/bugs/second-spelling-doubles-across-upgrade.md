# A second spelling counts twice if its resend spans the upgrade (open, with no exact fix)

**Found by** the test of the fixes to ingest. Two pods of one job send a delta of 1, one with `status` as 200 and one as `"200"`. d01889f
stores both, and is killed. The next release gets both requests again, and the sum is 3. With one spelling it is 2.

**Cause.** d01889f stored both streams with plain labels, and no record of how they were spelled. [Now](stream-id-counts-twice.md)
the spelling that comes second has `otel_stream_id`, so its resend is another series. By the code, the same holds for `loki_stream_id`,
and while old and new gateways run together such a stream has either set of labels, by the gateway that took it. Neither was run.

**No exact fix is possible,** since d01889f dropped the spelling:

| | One history | Another |
| --- | --- | --- |
| d01889f stores a pod's delta of 1, with `status="200"` | Spelled as text. The reply is lost | Spelled as a number |
| The next release gets that pod's delta of 1 for the same times, spelled as text | A resend | For the first time |
| Right sum | 1 | 2 |

The bucket and the request are the same in both, and what was sent once is never lost.

**A better guess is possible, and was not built.** The first history is far likelier. Giving each series a first spelling, and not each metric, would
get it right, and get the second wrong. But every new series would then cost a PUT, and the objects would grow with churn. Stop old nodes with SIGTERM,
so that they answer what they hold.

**Test.** `known_issue_a_second_spelling_that_format_2_stored_counts_once_when_it_is_resent`, in the end-to-end tests, is expected to fail.

**Ended** by [translating with no state](../otlp-names.md): a spelling that 0.4.0 never marked now has the plain labels that 0.3.0 gave it.
