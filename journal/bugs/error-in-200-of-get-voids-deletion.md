# An error under status 200 was taken for an object

**Found by** the outside test of connectors.

**How it showed.** A proxy answered the GET of the clock's probe with 200 and S3's `<Error>`. A deletion was acknowledged and deleted nothing, because its end had been cut to 1970.

**Cause.** For S3 the library demands neither an ETag nor a Last-Modified, and dates a reply without the latter to 1970. Listings had the same fault in another form: two earlier fixes refused HTML and `<Error>`, and every other
document still read as an empty listing. Azure's were not checked, and the reply to a bulk deletion confirmed every key unless it blamed one.

**Fix.** Accept what looks right, instead of refusing what is known to be wrong. Every read of an object goes through `Bucket::open`, which needs both headers. A listing needs the root `ListBucketResult`, or `EnumerationResults` on Azure,
and a bulk deletion `DeleteResult`. Anything else is retried. The spellings of format 2 were read past the bucket's client, and now go through it.

**Test.** `bucket::errors::an_error_under_a_status_of_success_is_no_object`, and `connection::only_the_stores_own_document_is_a_listing_or_confirms_a_deletion`.

**Cost.** A store that omits those headers or names its roots otherwise cannot be used. The local store and MinIO were run. The names for GCS and Azure were not tried on either.

The headers are not checked in the HTTP client, which was the first plan: it also fetches credentials, whose replies have neither. The check for `text/html` stays, because a proxy's static page has both.
