# A failover refused series of a tenant within its limit

**Found by** the outside test of recorded requests.

**How it showed.** A tenant with 48 series had `max_global_series_per_user: 49`. While one node's PUTs failed, 50 to 69 of 96 requests got a final 400, in three runs of four.

**Cause.** A writer refused if its *latest* report and the others' sum from its *last answer* reached the limit. After a takeover, the report had the moved database and the answer still had it too.
That lasted for as long as no answer came, as during an election. Two more ways to count twice were found by reading. A table that had ended but was still in memory was in a report's counts and not among its databases.
And a database that two writers reported for 30 s was then trusted.

**Fix.** A refusal rests only on a sum that has no database twice.

- A grant is kept with the report that it answers (`metrics/src/table/grants.rs`), and tables that came or went since are left out of the verdict.
- A report names exactly the tables that it has counted.
- The dealer adds up only reports that share no database. Such a sum may be too low, which makes a sender wait and refuses nothing.

**Test.** `grants::a_database_that_comes_while_no_node_deals_does_not_count_twice` got the final refusal before.

**Cost.** None measured. A writer of 0.5.0 can still refuse so during an upgrade.

**A guess that was wrong.** The dealer's sum was blamed at first, but it already withheld its verdict while a database was reported twice.
