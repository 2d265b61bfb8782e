# A cutover of series with long labels passes the memory (narrowed)

**Found by** the outside test of the fixes of memory. It is older than those fixes.

**How it showed.** A lone node of 256 MiB took 520,000 series, each with a label of 800 bytes. About 10 s after a new epoch opened, it held 700 MB, and every tenant's writes got 503. With short labels it stayed at 170 MiB.

**Cause.** To seed the new epoch in the series' order of arrival, the owner kept every decoded block of labels until the seeding ended. Three more bounds counted blocks or series, whatever their size:
the read-ahead of labels, which a takeover uses too, a batch of seeds, and the seeds in flight.

**Fix.** Labels are held in windows of half the workspace, each seeded in its order of arrival. The other three bounds count bytes too, and shrink with the workspace.

**Test.** `series_with_long_labels_are_seeded_within_the_workspace` failed before, with 129 MiB of 64. On a real node, one run each, the peak fell from 704 MiB to 280, sampled every 5 s.

**Cost.** Labels that need several windows lose their order between windows, so the new epoch's log may name more series. A takeover of long labels, or on a small node, makes more and smaller requests. Neither was measured.

**Still open.** That node held 195 MiB before the seeding, and refuses writes from about 217. So it still refused every tenant's for the two minutes that the run went on, and its own seeds too.
`known_issue_and_within_what_a_node_at_its_series_limit_has_left` is expected to fail. It shows the memory, and not the refusals.

**Not tried.** Sizing the windows by the headroom. Or giving up a round while there is none, which would cost established series their places under a limit.
