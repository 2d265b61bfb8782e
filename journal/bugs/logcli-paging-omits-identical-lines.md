# `logcli` omits identical lines at the edges of its pages

**Found by** the outside test of lines.

**How it showed.** It printed 6,993 of 7,000.

**Cause.** A limit can cut a group of identical lines. `logcli` asks again from that instant, and skips each line that equals one it has printed.

**Fix.** By its source, `logcli` stops at a page with nothing new, and not at a short one. So a full page for it leaves out its last instant, which the next page then has whole.
Other clients take a short page for the last, so this goes by the `User-Agent`. A longer page would have printed more than `--limit`.

**Test.** `a_page_for_logcli_parts_no_identical_lines` failed before. **Cost.** About one more request for a `logcli query` that reaches its limit.

**Still open** where two instants fill a page, which is 1,000 lines by default. The first may be the one that it has printed, so leaving out the second would end the query early. A larger `--batch` avoids it.
`known_issue_nor_does_a_page_that_two_instants_fill` shows it.
