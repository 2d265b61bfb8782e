# Each API reads times as its original does, and three answers about traces

**Problem.** One lenient reader served all four APIs. A Tempo search in milliseconds was read as nanoseconds of 1970, and got 200 with no traces.

| Option | Verdict |
| --- | --- |
| Guess the unit from the size | A script would then work here and fail on Tempo, and each guess has a wrong edge |
| Refuse only what looks like milliseconds | Leaves `1.5m` or `1d` accepted where the original refuses it |
| **One grammar for each original** (`eval/times.rs`) | Chosen. Each refusal says what was expected |

The grammars follow the sources of Loki, Tempo and Jaeger of January 2027, and an outside test compared 55 values with Prometheus 2.42. Fractions of a second stay exact, where Loki and Tempo round
them to milliseconds. NaN is refused. The cost: the page and `treering query` had relied on the leniency, and now widen a search to whole seconds. Loki in milliseconds still reads as 1970, as it does in Loki.

**The root.** Tempo passes over a span with a `child_of` link into its own trace. The links are read only in blocks that have a span with no parent, as roots' names are.
The first form marked such fields with a flag in `Field`. That type is stored in each file's directory, so every older span file read as damaged. All tests of the crate passed, since they read what they had written. Only the old buckets'
fixtures show this kind of mistake.

**Bytes, null and NaN** were shown as text that found nothing. Each now equals that text, and has its token. Searching without the index for any text that could be base64 was rejected, since every id of 32 hexadecimal digits is such a text.
That is still what happens in files of 0.4.0, whose index lacks the tokens, until they are compacted or expire. A token could not mark the new indexes, because postings have false positives. An empty entry in the directory does.

**Fields of events.** `by (event.a, event.b)` took the first of each, and gave the pair (1, 2) for a span whose events were `{a: 1}` and `{b: 2}`. One event is now chosen: the first with the summed field, and then with the most of the others. Counting each event
would have been simpler, but Tempo's metrics count spans.
