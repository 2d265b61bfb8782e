# A lost log that was copied back slowly lost its last slots

**Found by** a reading of the code.

**How it showed.** In the simulation, a busy log was lost whole, and its slots were put back one every 30 s. Its gap closed midway, and queries
then lacked the records of the later slots, with no error.

**Cause.** Nothing knows the last slot of such a log. The gap closed as soon as the last one that was known had come back, with any that then followed it.

**Fix.** It closes only once the log has gained no slot for a minute. Its owner looks at least that often, so the 160 s still hold.

**Test.** `sim::gaps::a_busy_log_may_be_copied_back_slot_by_slot`, which failed before.

**Cost.** Such a gap closes a minute later, and each look takes a LIST.

**What did not work.** Comparing two looks of one opening: a mended table of samples opens its database anew, so the other signals began to wait again,
and took over 200 s. The node remembers the count instead. Seals are not counted, since the coordinator seals a restored log again.

**What is left** is a copy that pauses for over a minute among the last slots. The bucket is then as if the log had ended there, which is
[the loss of a log's last slots](bug-last-slot-lost-unnoticed.md). Copying the last slots first avoids it.
