# A full writer was dealt the same database again and again

**Found by** reading the fix of [the first node back](first-node-back-passes-memory.md).

**How it showed.** A writer with no memory left gave a database back after 10 s and got it again, while another had room. The database's writes got 503 meanwhile.

**Cause.** The coordinator deals by load, and a writer that can open nothing has the least.

**Fix.** `placement/failures.rs` remembers who has given each database back, until a minute after its last failure. Other owners are tried first, and no move is planned to one that has failed.

**Test.** `sim::memory::a_database_that_a_full_writer_gives_back_goes_to_another` failed before.

**Cost.** No message changes, so a failure of any kind counts. A new coordinator starts with none. Each full owner may still be tried once.
