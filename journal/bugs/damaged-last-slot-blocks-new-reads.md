# A damaged last slot hid all later times

**Found by** the outside test of the operator's tools.

**How it showed.** The last slot of a dead writer's log was cut short. Every query of every signal failed for the rest of the epoch,
also of records that came later.

**Cause.** Only a later footer bounded a slot's times, and without one they had no end.

**Fix.** No record is taken at or past the horizon, so a gap ends at the horizon of a map that is read after its log has ended. Gaps
that are already stored get that bound at their next look. An idle log's last footer also [has a
copy](last-slot-lost-unnoticed.md), which gives the slot's signals and times exactly.

**Test.** `sim::gaps::a_slot_that_no_footer_describes_hides_no_later_times` fails without it.

**Cost.** One GET of the map in an opening that finds a gap. New records below that horizon are still hidden behind the error, as the
slot may have had such times.

## A search of new traces still failed

A read of whole traces failed by name, even of a new one, since the slot might have had one of its spans. It had only a line, but nothing said so.

**Fix.** A slot begins with a header, a copy of its footer with its own directory only. A reader that finds the footer damaged reads the slot whole, and takes the header. Each section has a
checksum, so those before the cut are replayed, and a gap has just the signals and times of the rest. Directories list the header as a section of no database, so 0.3.0 passes over it.

**Test.** `sim::gaps::a_last_slot_that_is_cut_short_hides_only_the_records_that_were_cut`, and the script that found this now passes. On real nodes, 0.3.0 took over a log with headers,
and a gap that it had made of a cut slot closed by itself after the upgrade. The two tests of a slot that nothing describes now damage both of its ends.

**Cost.** One more directory in each slot, and no request. `fsck` does not name a last slot of which only the footer is damaged, as it never did any other.

Reading sections from the front needs no header, since each gives its own length. But only the footer said whose they are, so that would have helped only where the cut spares nearly all of it.

**What is left** is a slot that is gone, or damaged at both ends. [No fix is possible](lost-span-file-blocks-new-traces.md) for a read of whole traces then.
