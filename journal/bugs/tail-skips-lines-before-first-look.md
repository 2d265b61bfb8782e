# A tail skipped what was written before its first look

**Found by.** The outside test of logs and traces.

**How it showed.** A tail opened while a node was paused. Hundreds of lines that were acknowledged afterwards never came, with no notice.

**Cause.** The socket opened at once, and the first look then waited for the takeover. That look takes all that it finds for history, and
sends the newest `limit`.

**Fix.** The first look comes before the WebSocket's handshake, so whatever is acknowledged on an open socket is news. The look also sends
every line dated after the request arrived.

**Test.** `no_line_that_is_written_after_the_opening_counts_as_history`.

**Cost.** The handshake waits for the first look, a takeover included. A query that cannot be answered gets an HTTP error where it got a
closing frame. `a_tail_waits_for_room_in_its_nodes_memory_for_queries` now expects the handshake to wait, not the first frame.

**What did not work.** Sending all lines dated after the opening was the first idea, and was dropped on paper: a line that is written after
the opening but dated a second before it cannot be told from history by its time.
