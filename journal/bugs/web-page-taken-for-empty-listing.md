# A proxy's web page was taken for an empty listing

**Found by** reading the code, during the fix of 404s that were taken for absence. A mock store confirmed it.

**How it showed.** A listing that was answered with 200 and an HTML page, as by a proxy in maintenance, gave no objects and no error. A log
would then seem to have no slots. That consequence was not run.

**Cause.** The library's parser ignores the root's name, and every field has a default.

**Fix.** A successful GET of type `text/html` is an error, and is retried. Other methods are left alone, since GCS is said to give that type to its empty
replies to writes.

**Test.** `a_web_page_is_neither_a_listing_nor_an_object`, which gets an empty listing without the fix.

**Cost.** An object that a copying tool has labelled `text/html` cannot be read. A page of another type is still not noticed.
