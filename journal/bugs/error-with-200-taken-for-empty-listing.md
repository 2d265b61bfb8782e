# An error under status 200 was taken for an empty listing

**Found by** the test of the fixes to the store's client. A proxy answered listings with 200 and S3's `<Error>` for 12 s, while a killed
node started again. Once that had ended, a query got 500, named a log slot that nobody had deleted as missing, and advised
`accept-loss`. How long that lasts was not measured. With status 500 all ten lines came back, as they do on d01889f either way.

**Cause.** As with [a web page](web-page-taken-for-empty-listing.md), the library ignores the root's name. That fix looked only at the
reply's type.

**Fix.** A listing of S3 whose root is `Error` fails, and is retried. Demanding the root `ListBucketResult` would catch more, but a store
that names it otherwise would stop working, and few stores could be tried.

**Test.** `an_error_under_a_status_of_success_is_no_listing` fails with the check of the root turned off.

**Left.** XML with any other root still reads as empty, and Azure's listings are not checked.
