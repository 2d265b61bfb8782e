# A look-up of Loki series compiled patterns without a limit

**Found by** the outside test of memory.

**How it showed.** A request of 70 kB to `/loki/api/v1/series`, with 1,200 `match[]` such as `{path=~"/u/7/.{1,1000}"}`, took a node of 1 GiB past 1,280 MiB.

**Cause.** The limits on patterns were counted for each selector, and not for the request.

**Fix.** `parse_selectors` counts all of a request's selectors in one tally. All four routes that take several use it.

**Test.** `the_selectors_of_one_request_share_the_limit_on_patterns`.

**Cost.** Such a request gets 400 past 1,024 regular expressions, or 64 with counted repeats.
