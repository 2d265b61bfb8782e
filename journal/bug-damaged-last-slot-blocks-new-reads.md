# A damaged last slot hid all later times

**Found by** the outside test of the operator's tools.

**How it showed.** The last slot of a dead writer's log was cut short. Every query of every signal failed for the rest of the epoch,
also of records that came later.

**Cause.** Only a later footer bounded a slot's times, and without one they had no end.

**Fix.** No record is taken at or past the horizon, so a gap ends at the horizon of a map that is read after its log has ended. Gaps
that are already stored get that bound at their next look. An idle log's last footer also [has a
copy](bug-last-slot-lost-unnoticed.md), which gives the slot's signals and times exactly.

**Test.** `sim::gaps::a_slot_that_no_footer_describes_hides_no_later_times` fails without it.

**Cost.** One GET of the map in an opening that finds a gap. New records below that horizon are still hidden behind the error, as the
slot may have had such times.

**What is left.** A read of whole traces still fails by name, even of a new one, since the slot may have had one of its spans. [No fix
is possible](bug-lost-span-file-blocks-new-traces.md) for that, so the script that found this still fails on its search.
