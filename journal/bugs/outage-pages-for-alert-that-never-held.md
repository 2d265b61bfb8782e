# Two spikes around an outage added up to a `for`

**Found by.** The outside test of rules and alerts.

**How it showed.** With `for: 45s`, a spike of 10 s before a kill and one of 5 s after it sent the alert.

**Cause.** A preview went on from the last settled state, whatever had happened since.

**Fix.** Before a preview fires an alert, it evaluates the unsettled times of its `for` on the records that have arrived. The alert begins again after its last lapse.

**What did not work.** Going on only from the last preview was dropped on paper. It still fires if the node returns within the second spike, and it delays an alert whose sender had merely not resent yet.

**Test.** `two_spikes_around_an_outage_do_not_add_up_to_a_for` failed before.

**Cost.** Until the watermark passes, such an alert costs each preview one more query for every 60 times.
