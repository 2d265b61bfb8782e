# A tail could not be opened over HTTP/2

**Found by** an outside test, as a stream that was reset.

**Cause.** A node's settings offer WebSockets over HTTP/2, which open with CONNECT. The tail's route took only GET, and answered 405.

**Fix.** It takes both.

**Test.** `a_tail_opens_over_http2`. The same request, sent to the build before, got the 405 and the reset.

**Cost.** None.
