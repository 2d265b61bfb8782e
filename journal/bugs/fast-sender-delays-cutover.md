# A sender's fast clock holds a cutover back

**This is open.**

**Found by** a comparison of the documents: one said that a wrong clock never blocks scaling, and another that it can delay an epoch by 10 minutes.

**How it showed.** A record is dated nine minutes ahead. `treering scale` then gives an epoch that starts after nine minutes, and not within 135 s.

**Cause.** An epoch starts at the horizon, which is past every record that was taken.

**No fix is possible** under the other promises. Such a record is within max-future, so it is acknowledged, before anyone has asked for an epoch. It must lie
in the epoch in force at its time, and it never moves. So that epoch must still be in force then.

| Option | Breaks |
| --- | --- |
| Start the epoch sooner, and leave the record | Routing: its resend goes to another database, and counts twice, and queries that prune by epoch miss it |
| Move the record | Data never moves |
| Hold the write until its time is near | A sender nine minutes fast would wait seven for each write. That is what a lower `--max-future` gives, with a clear refusal |

The delay is never longer than max-future and 15 s. New writers take spare ranges meanwhile, so a cluster still grows fourfold at once.

**Test.** `sim::settings::known_issue_a_fast_sender_holds_no_cutover_back` is expected to fail.
