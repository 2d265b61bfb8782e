# `/api/v1/metadata` took a node past its memory

**Found by** the outside test of limits, in [the fix for metadata's copies](metadata-copies-fail-the-query.md). d01889f answered 422.

**How it showed.** With 1.2 million names, one request took a node of 1 GiB to 1,415 MiB.

**Cause.** Each line was charged for its length, and then became a tree of JSON of about a kilobyte, and a reply. Neither was charged.

**Fix.** The reply is written one metric at a time, at the query's expense.

**Test.** `a_reply_of_metadata_counts_against_its_query`, which got 200 before.

**Cost.** A reply that does not fit in `--query-memory` beside its lines gets 422.
