# Part of a large upload sometimes crosses a slow link again

**Open.** `slow_link::a_large_slot_and_its_file_cross_the_link_once` allows a quarter more bytes than are needed. It failed once in a whole run of the tests, and once in 24 copies that ran together.
Both times about 11.0 MB crossed for 8.8.

The guess, not verified: a first upload gives no sign while its buffers drain, so it is hedged after some 170 ms, and a cancelled copy's buffers still cross the link.
A reset of the cancelled connection, or a smaller send buffer, would bound that.
