# A tail ended with no reason when its node stopped

**Found by.** The outside test of clients. The test of logs and traces had suspected it.

**How it showed.** On SIGTERM, as in a rolling restart, a tail's connection ended with no closing frame.

**Cause.** A WebSocket leaves the HTTP server's care when it opens. The server neither told it of the stop nor waited for it.

**Fix.** A node holds its `Tails`. As it starts to hand over, each closes with code 1012 and "the node is stopping". The node waits up to a second for that,
beside the handover. Making `Permission` fail would have been shorter, but a tail looks at it only twice a second, and a node can stop sooner.

**Test.** `a_tail_is_told_that_its_node_is_stopping`. Without the fix it read a reset with no closing handshake.

**Cost.** A client that does not read can delay a stop by up to a second.
