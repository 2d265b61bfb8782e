# A start in milliseconds deleted a series' whole history

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** `delete_series` with a start of five minutes ago, in milliseconds, took samples that were 100 hours old. `/api/v1/series` with the same parameters matched nothing.

**Cause.** All deletions read times as the command line does, where a number of over ten digits is nanoseconds. So the start lay in 1970.

**Fix.** A deletion reads times with a grammar of its own API. That alone was not enough: Loki's reads such a start as 1970 too, and Prometheus's reads such an end as the far future. So a number is refused if it is a time of this century only in another unit than the one that it is read in.

**Test.** `a_request_that_is_in_doubt_deletes_nothing` sends seven such requests to each API.

**Cost.** `delete_series` no longer takes nanoseconds, which Prometheus does not either.
