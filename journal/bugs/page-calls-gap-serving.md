# The page called a database with a gap well

**Found by** comparing the page with the errors that queries got.

**How it showed.** A slot was lost, and queries of its times failed. The page said "Databases Well", and drew that database as serving. Only a failing query showed, for 10 s.

**Cause.** The page had only the database's state, which says who owns it.

**Fix.** A database whose owner reports damage is `damaged` in the map and in the health tile, and its facts name each lost object.

**Test.** `the_page_calls_a_database_with_a_gap_damaged`, in a browser, on a bucket that has lost slots.

**Cost.** None. A lost file that no owner has missed yet does not show: `treering fsck` finds those.
