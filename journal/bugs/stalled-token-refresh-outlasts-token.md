# One unanswered request for credentials stopped writes five minutes later

**Found by** an outside test whose mock of the credentials service left requests unanswered for 12 s. When the old keys expired, writes stopped for about 8 s.

**Cause.** The provider of credentials is built from the data client's settings, and so may take 300 s over a request. It begins to refresh 300 s before the expiry, and 240 s before on GCS. One stalled request used up the whole margin.

**Fix.** `LastGood::refresh` gives a request up after 10 s, and the next follows 5 s later. Its errors are marked, so a node that gets no credentials at its start says that, where it blamed the store's address.

**Not chosen.** A second client with a shorter limit for the provider alone. It needs a builder for each of three clouds, and would not bound a provider that makes several requests.

**Tests.** `a_request_that_is_never_answered_does_not_hold_up_the_next_token`, and `a_node_that_gets_no_credentials_says_so`.
