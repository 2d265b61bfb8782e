# Part of a large upload sometimes crosses a slow link again

**Fixed.** `slow_link::a_large_slot_and_its_file_cross_the_link_once` allows a quarter more bytes than are needed. It failed once in a whole run of the tests, and once in 24 copies that ran together.
Both times about 11.0 MB crossed for 8.8.

**Wrong guess.** That the upload was hedged at its start, before it had given a sign.

**Cause.** A proxy that logged each request showed a copy in every run, but at the upload's end. The client sees bytes only as they enter the socket, and allowed for 512 KiB that had yet to leave it.
`ss` showed a send buffer of 1.6 MB, since Linux lets it grow to 4 MiB. The upload looked silent while that drained, and the test failed when the buffer happened to be large.

**Fix.** It allows for the largest buffer, or for all that was sent if that is less. Twelve runs carried 9.55 to 10.34 MB before, and 8.84 each after.

**Cost.** A large upload that hangs halfway over a slow link is replaced later: after up to 4.7 s at 1 MB/s, and 50 ms at 90. One that fits in its buffers at once, as a usual slot does, is hedged as before.

**Test.** `bucket::slow_link::an_upload_is_not_copied_while_a_send_buffer_that_has_grown_drains`.
