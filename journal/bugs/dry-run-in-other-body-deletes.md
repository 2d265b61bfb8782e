# A dry run in a JSON or multipart body deleted

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** With the selector in the URL and `dry_run` in a body from `curl -F` or `--json`, the reply was 204 and all 100 samples went.

**Cause.** `Params::of` passes over a body that is no URL-encoded form, which suits a query. The check for unknown parameters never saw it.

**Fix.** Deletions have an extractor of their own, `StrictParams`, which refuses such a body. Two more habits of queries could widen a deletion, and are refused too: an empty value counted as missing, as in `start=$UNSET`, and the first of two values won.

**Test.** `a_request_that_is_in_doubt_deletes_nothing` sends seven such requests to each API.

**Cost.** A program that sends an empty `start` or `end`, or a body such as `{}`, must leave it out.
