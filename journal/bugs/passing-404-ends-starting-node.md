# A proxy's passing 404 ended a starting node

**Found by** a reading of the code.

**How it showed.** A node that started while its store's proxy had no backend exited at once, and said that the bucket did not exist.

**Cause.** At start-up any 404 was taken for a missing bucket, although a running node knows that only the store's own error code says so.

**Fix.** A 404 without `NoSuchBucket` or `ContainerNotFound` is treated like an address that takes no connection: the node waits 15 s, and then names the address.

**Test.** `a_starting_node_waits_for_a_proxy_with_no_backend_but_not_for_a_missing_bucket` fails without the fix.

**Cost.** An endpoint that is some other web server is reported after 15 s, with a warning each second until then.
