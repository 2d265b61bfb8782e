# Without TLS, a PUT that was damaged on its way was acknowledged

**Found by** [a reading against S3's specification](../against-the-specs.md), and left then.

**How it showed.** Through a link that flips a bit, the store took the damaged body. Its checksum failed only when it was read, after the records had been acknowledged.

**Cause.** Bodies were not signed, to save CPU, so nothing beyond TCP's checksum covered them.

**Fix.** With an `http://` S3 endpoint, the signature covers the body. The store refuses a damaged one, which is then sent again.

**Test.** `a_put_that_is_damaged_on_a_link_without_tls_is_not_acknowledged`, in `bucket/mod.rs`, which failed before.

**Cost.** With such an endpoint, the node and the store each take a SHA-256 of every upload. `openssl speed` gave 1.4 GB a CPU-second, or 6 ms for a full slot.
The effect on the whole system was not measured. With TLS there is none.

**Not covered.** Azure and GCS without TLS, which only their emulators offer.
