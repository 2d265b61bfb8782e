# After a cutover, a runaway takes the places of established series (open in part)

**Found by** the outside test of limits. 0.3.0 has it too.

**How it shows.** A tenant is at its limit, and a runaway metric goes on asking. After a cutover with 45 s of notice, series that came every 60 to 240 s were refused for good.

**Cause.** The count is kept for each epoch, and a series keeps its place only if it is introduced. That takes a sample during the notice, which is two minutes, or less in a cluster's
first ten. Introductions are paced, so even such a sample could be passed over.

**Fix, of the second part.** A tenant within an eighth of its limit is not paced: `introductions::a_tenant_at_its_limit_has_its_series_introduced_ahead_of_the_pace`, which failed before.

**Cost.** That tenant's introductions come within one scrape interval.

**Still open.** A series with no sample during the notice is new to the next epoch, and nothing there tells it from the runaway's. So the case that was found still shows.
`known_issue_a_series_with_no_sample_in_a_cutovers_notice_keeps_its_place` is expected to fail. These were weighed, and not built:

| Option | Why not |
| --- | --- |
| More room in an epoch's first hour | The runaway takes that too |
| More room for small metrics alone | A runaway label is usually on an established metric, and runaway names would pass the limit |
| The gateway asks the old database about each refused series | A runaway would keep the old epoch in memory for an hour |
| The old owner introduces all its series itself | It would cure it. But their labels are in files, and the protocol has no such path between writers |
