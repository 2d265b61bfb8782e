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

## A copy that pauses

After a pause of over a minute among the last slots, the gap had closed. The slots that then came back were never read, and the coordinator deleted them.

**Fix.** Such a gap stays in the manifest as *filled*. It fails no query, and keeps its log. If a slot appears at its end, it opens again and is mended as
before. It goes once the log has gained nothing for an hour. The manifest's layout is unchanged: a filled gap has an empty cause.

**Test.** `sim::gaps::a_copy_that_pauses_among_the_last_slots_loses_nothing` pauses for up to 50 minutes, and across restarts. It failed before.

**Cost.** For that hour the database does not sleep or rewrite files for a shorter retention, and its owner makes a few requests a minute.
An owner of 0.3.0 takes a filled gap for an open one, and fails its queries.

**No fix is possible for the pause itself.** In one history the log ended at the last slot that is back, and its queries must work again within 160 s. In the other
a later slot is yet to be copied, and they must fail. The bucket has the same bytes. So answers are short from a minute into such a pause until a minute after
it, and stay so if it lasts for over an hour: the log has to be let go at some time. Copying the last slots first avoids both.
`known_issue_no_answer_is_short_during_a_pause_among_the_last_slots` is expected to fail.

| Attempt | Outcome |
| --- | --- |
| Store the log's end before each acknowledgment, so that its last slot is known | Built. No answer was short in the pause, and the gap waited for as long as it took. [Undone](last-slot-lost-unnoticed.md#a-note-before-each-acknowledgment), since it breaks the promises of every sound write |
| Never close such a gap without a command | Built. No answer was short in the pause. But every whole restore then left all its database's history failing, though putting a log back is promised to be enough, and the four tests that restore a busy log failed. Undone |
| A copy beside each slot, in another folder | [It breaks the promises on PUTs and throttling](last-slot-lost-unnoticed.md#a-copy-beside-each-slot) |

**Ended** by [failing by name](../fail-by-name.md).
