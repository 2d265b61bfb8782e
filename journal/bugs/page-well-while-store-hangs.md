# The page and the alerts stayed green while every write failed

**Found by** the outside test of the page.

**How it showed.** With PUTs that hang, get 409 or take 8 s, Store and Databases were "Well". With senders that time out in 3 s, Writes was
"Idle". The shipped alerts were as blind: under hung PUTs, a real Prometheus scraping d01889f fired nothing in 7 minutes.

**Cause.** Each counter was raised after an `await`. A request that hangs never gets there, nor does a handler that is dropped because its
client left. A 409 passed for a lost conditional write, though S3 means "try again" by it, and a slow success was a success.

**Fix.** A request to the store counts as failed once its reply is 2 s late (and 1 s more for each MB sent), and
`treering_store_overdue_requests` has those that still wait. A 409 is a failure, but for Azure's `BlobAlreadyExists`, and so is a 404 to a
PUT or a listing. A drop guard counts a write whose sender left, with the cause `unavailable`, so that copies of the alerts that are already
installed fire too. Queries had the same hole: one whose client leaves after a second or more is recorded with status 499. Writes that get
415 were not counted either, and are now `malformed`. `TreeringStoreFailing` also judges PUTs apart, since few are sent while they hang and
reads would hide them.

**Test.** `web/test/timeouts.js`, once for each of the three faults. On d01889f each fails with the cards as reported. With a real
Prometheus and two nodes, under each fault, `TreeringWritesFailing` was firing at 3 minutes and `TreeringStoreFailing` at 6. With three
nodes and hung PUTs, Store was red from about 4 s on, in each of 29 looks over a minute.

**Cost.** A timer for each request to the store. A link that uploads under 1 MB/s, or a store that takes over 2 s, now reads as failing even
if writes get through.

**A reply that stalls after its head** counted as nothing at first, since the timer ended with the head. Now a body that pauses for 2 s, or breaks, is
a failure too, once for each request. That takes a timer for each piece of a body. `a_reply_that_stalls_after_its_head_is_a_failure` fails without it.

**Rejected.** Counting every dropped request as failed, since the loser of each hedge is dropped. A counter alone was judged too sparse for
the page's 10 s, because a hung request is sent again only every 10 s or more.
