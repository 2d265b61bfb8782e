# An HTTP/2 client that read no reply held query memory for ever

**Found by** comparing the manual's known limits with its promise that such a client is cut off after 60 s.

**How it showed.** A reply counts against all tenants' query memory until it is sent. A client that kept its connection and gave the stream no window held it without end.

**Cause.** The only limit was TCP's, and such a client still reads its socket.

**Fix.** Over HTTP/2, a reply leaves in pieces of 64 KiB. If none of one reply's is sent for 60 s, the connection is closed.

**Test.** `an_http2_client_that_stops_reading_is_cut_off_and_a_slow_one_is_not`, in `serve/listener.rs`. Without the fix the reply is still held after ten times the limit.

**Cost.** A task for each such reply. The connection's other streams fail with it, which matters behind a proxy that shares one among clients.
A client that reads under about 1 kB a second counts as stopped.

**What did not work.** Resetting only the stream. The server library cannot take back bytes that it was given, so each piece would be a copy that nothing
counts, and a connection has 4,096 streams.
