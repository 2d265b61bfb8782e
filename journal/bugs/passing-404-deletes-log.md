# Any 404 counted as an absent object

**Found by** a reading of the code, and then shown by the outside test of the core.

**How it showed.** An ingress answered every request with 404 for 7 s, just after a handoff. Afterwards queries gave 78 of 192
acknowledged lines, with a sound bucket.

**Cause.** `object_store` reports every 404 as `NotFound`, also `NoSuchBucket` and a proxy's. The successor took its manifest for gone,
and the last owner [took that to mean that no log was needed](lost-manifests-log-deleted.md). An audit of labels or a replay would
have made a lasting change on the same reply.

**Fix.** `store::errors::is_absent` asks for `NoSuchKey` or `BlobNotFound` in the reply's body. Any other 404 is retried like a 503,
for the map, logs, manifests and files. A HEAD's reply has no body, so a file's is followed by a GET.

**Test.** `store::errors::tests::only_the_bucket_can_say_that_an_object_is_absent` fails without it.

**Cost.** One GET for each HEAD of a missing file. A store that names neither code would never open a new database, and would log its
replies. GCS's and Azure's codes are from their protocols, and were not run against the services.

Confirming each 404 by a listing would need no codes, but costs a round trip, and a proxy with one bad backend of two passes it.
