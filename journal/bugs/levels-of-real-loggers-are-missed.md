# `detected_level="error"` missed the errors of many loggers

**Found by** a comparison with reports against Loki, whose 3.7 has the same gaps by its source.

**How it showed.** OTLP records with severity number 17 and the text `SEVERE`, `E` or `ERROR2` kept that text as their level. `INF`, `FTL`, a level in colours, klog's `E0109` and pino's `"level":50` gave `unknown`,
and `INF recovered after error` gave `error`.

**Cause.** There were three lists of names: one for labels, a longer one for a line's fields, and a shorter one for its text. They could not grow, because format 2's detection shared them and is part of old lines' identity.
And any severity text came before the number.

**Fix.** One list serves all three places, and `level/format_2.rs` has its frozen ones. A known name comes first, then the severity number, and only then an unknown text. Colours are removed first, by the expression of `decolorize`.

**A wrong guess.** The level is [no part of a line's identity](../line-identity.md), so the new rules at first applied to every line. On a bucket of the previous release, ten resent lines did count as ten.
But filters on the five levels found 14: a filter skips the blocks that lack its level, so it never met the first copy, and took the second for the line.
Keeping those blocks would cost every search for a rare level its pruning. So the rules go by record time instead, and lines dated before cluster version 5 get those of `level/version_4.rs`.

The same pruning [applied to `observed_timestamp`](filter-finds-second-reading.md), which a line with a position also keeps outside its identity.

| Weighed | Verdict |
| --- | --- |
| Every name counts anywhere in the text | No: `alert`, `fine`, `notice` and `panic` are ordinary words. They need capitals, brackets or a leading colon |
| pino's numbers in logfmt | No: `battery level=50` would be an error |
| Numbers below 10 | No: 0 is syslog's worst level, and logr's `info` |
| Python's numbers | No: its 30 is a warning and pino's is `info`. Its JSON has `levelname` |
| Java's `CONFIG` in text | No: it would make `CONFIG REWRITE ended with an error` a debug line |
| Detect when reading, which would mend old lines | No: files count lines by their stored level |

**Tests.** `a_level_is_found_in_a_line_as_its_logger_writes_it` and `a_severity_number_counts_where_the_text_is_no_known_level` failed before. The lines are written from knowledge of those loggers' formats, and no logger was run.
The vectorised search is compared with a test of every place, and `lines_from_before_the_identity_switch_keep_the_levels_of_format_2` pins the oldest rules.
`lines_from_before_version_5_keep_the_levels_that_their_stored_copies_have` failed on the first fix.
Against the previous release itself, 8,761 of 20,000 random lines dated before the upgrade got another level from that fix, and none does now.

**Cost.** Lines dated before the upgrade keep their levels, so a panel shows `SEVERE` before the upgrade and `error` after it. Each line without a level in its labels gets one more scan, for an escape byte, which was not measured.
The search of free text stops at more words. By itself, optimized and on a busy machine, it took these nanoseconds in two runs:

| Line | Before | After |
| --- | --- | --- |
| An access log's, with no level | 71, 73 | 303, 271 |
| Java's, with `INFO` | 36, 35 | 72, 62 |
| Prose, with no level | 47, 46 | 86, 87 |

At worst that is 0.06 of a core for 250,000 lines a second.
