# A parser could not use the name of a dropped stream label

**Found by** the outside test of queries.

**How it showed.** `| drop zone | logfmt | zone="inner"` found no line.

**Cause.** A field clashed with the stream's labels as stored, and not with those that were left.

**Fix.** A name that `drop`, `keep` or a rename has freed can be used again.

**Test.** `a_field_takes_the_name_of_a_stream_label_that_was_dropped`, which failed before.

**Cost.** A query that read `zone_extracted` after dropping `zone` must now read `zone`.
