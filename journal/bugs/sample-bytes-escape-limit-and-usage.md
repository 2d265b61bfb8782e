# Samples escaped the limit on bytes, and the usage

**Found by** a trial as a platform team.

**How it showed.** 99.6 MiB of remote write passed a limit of 0.1 MiB a second in 4 s, and were counted as 63,800 bytes. Each series had 2,900 samples in a request.

**Cause.** Both went by the bytes of labels and text that decoding had copied. That figure bounds memory, and a sample's time and value are not in it. Two more cases had the same cause or lay beside it:
empty lines counted for nothing, and so did a request of only exemplars or metadata, because usage was scaled by the share of *samples* kept.

**Fix.** A sample or exemplar adds 16 bytes, and a line 8. The share that is kept is taken over all of a request's rows. Spans already counted as their whole request.

| Also weighed | Why not |
| --- | --- |
| The request's uncompressed size | The same samples would cost several times as much in OTLP's JSON as in remote write 2.0, whose labels are shared. Lines' figures would change by far more than 8 bytes |

**Tests.** `every_record_adds_its_time_and_value_to_the_usage` and `records_with_few_labels_and_no_text_meet_the_limit_on_bytes` cover six kinds of request. Both failed before: 1,000 samples counted for 11 bytes.

**Cost.** Every tenant's figures rise by those bytes, so one that was just under its limit can now meet it. Where records are refused, usage still takes them to be of the request's average size.
