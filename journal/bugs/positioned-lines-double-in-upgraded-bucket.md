# Positions were ignored for lines dated before an upgrade

**Found by** the outside test of suspected bugs.

**How it showed.** In a bucket that 0.4.0 had run on, 60 whole-second lines with offsets, an hour old, were sent in one request and again in three. Queries gave 120.

**Cause.** As [with keys](keyed-lines-merge-in-upgraded-bucket.md), they had 0.4.0's identity, which is their request. Their observed time was part of it too, so an OTLP agent that read the file again doubled them with any clock.

**Fix.** Such a line gets origin 0, which is an alias of those that 0.4.0 gave, and an empty derived part that marks it. Its identity is still format 2's text, so nodes of 0.5.0 match a resend too.
Lines that have both a position and an observed time in their identity are also compared without that time. In that comparison a marked line is a copy of any other, while unmarked ones stay distinct.

| Also weighed | Why not |
| --- | --- |
| Move the observed time to the derived part, as after the switch | The text would differ from the stored one, so a resend across an upgrade would double |
| Ignore the observed time in all old lines with a position | Two machines' lines that 0.4.0 stored would merge |

**Tests.** `positions_hold_for_lines_that_are_dated_before_an_upgrade` and `lines_whose_positions_an_earlier_release_ignored_all_stay_and_a_resend_adds_none` failed before.

**Cost.** One search for `log_` in each line that is noted, and in each that shares its instant. That was not measured. Lines that have already doubled stay so.
