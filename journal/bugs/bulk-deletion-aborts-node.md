# A bulk deletion's error for a strange key aborted the node

**Found by** reading `object_store` in the outside tests, as a lead. A mock store confirmed it.

**How it showed.** A reply to `DeleteObjects` that blames a key in another spelling (escaped, without the prefix, or empty) panics the
library, and a release build aborts on a panic. No real store is known to answer so.

**Cause.** The library looks the key up among those that it sent, and unwraps.

**Fix.** `bucket/bulk_delete.rs` reads the reply first, and makes such a one an error of the whole request, which is tried again later. Failing
every reply that has an error would be simpler, but one locked object would then keep a thousand others from counting as deleted.

**Test.** `an_error_for_a_key_that_was_not_sent_fails_the_deletion`, which panics in the library without the fix.

**Cost.** Each bulk deletion and its reply are parsed once more.
