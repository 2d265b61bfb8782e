# A client that read its reply very slowly kept other queries out

**Found by** reading, when [priorities were built](../one-order.md).

**How it showed.** An unsent reply counts against the memory that queries share. A client that read a little each minute held that for as long as it liked, and others' queries got 503.

**Cause.** Only a client that read nothing for 60 s was cut off.

**Fix.** A reply that is still unsent after 60 s has its connection closed as soon as a query lacks memory.

**Test.** `a_slow_reader_keeps_its_reply_only_until_other_queries_need_the_memory`.

**Cost.** A task for each reply. On a node whose queries are short of memory, a reply that takes over a minute to send is broken off, with any other request on its connection.

**Weighed.** A least rate would also cut off slow links that are in nobody's way.
