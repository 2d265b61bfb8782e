# `logcli` omits identical lines at the edges of its pages

**Found by** the outside test of lines.

**How it showed.** It printed 6,993 of 7,000.

**Cause.** A limit can cut a group of identical lines. `logcli` asks again from that instant, and skips each line that equals one it has printed.

**Fix.** By its source, `logcli` stops at a page with nothing new, and not at a short one. So a full page for it leaves out its last instant, which the next page then has whole.
Other clients take a short page for the last, so this goes by the `User-Agent`. A longer page would have printed more than `--limit`.

**Cost.** About one more request for a `logcli query` that reaches its limit.

## Pages that two instants fill

Leaving out the second instant could end the query early, since the first may be the one that was printed last. With 7 identical lines a second and `--batch=10`, `logcli` printed 16 of 28.

| Option | Verdict |
| --- | --- |
| Lengthen each page to the end of its last instant | No. A plain `logcli query` has a batch of 30, and fails if a page ends with that many lines of one instant. A busy access log always would. It may also fetch a huge instant |
| Lengthen each page by the copies of all its last instant's lines, and never shorten | No. It is one rule, but fails in the same way where few texts recur |
| **Replace the second instant by all the copies of its first line** | Chosen. The page has something new and parts nothing, for one more query of one instant |

A page of one instant is left as it is. It either reaches `--limit`, or makes `logcli` ask for a larger batch.

**Tests.** `logcli_omits_no_line_and_passes_its_limit_only_for_identical_lines` follows `logcli`'s loop over random logs, limits and batches. It failed before, and so did the real program in `logcli_lists_labels_and_lines_and_counts_them`.

**Cost.** `logcli` can print more than `--limit`, by fewer lines than one text has copies in an instant. If those copies fill a batch it prints them, and then asks for a larger `--batch`.
