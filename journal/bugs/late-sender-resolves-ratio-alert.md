# One late request resolved an alert on a ratio

**Found by** an outside test.

**How it showed.** Half of every sender's requests failed, and an alert fired on the ratio of two recorded series. One large sender's request came five minutes late, and the alert resolved.

**Cause.** A round revises one rule after another. The alert read the revised requests with the old errors.

**Fix.** Before an alert changes, its evaluator [works out the samples that may be out of date](../alerts-and-revisions.md), and asks again.

**Test.** `late_senders::alerts_go_as_with_all_records_in_time`, which failed before.

**Cost.** A change of an alert on recorded series takes some queries more, and came 0.6 to 0.8 s later with the store at 20 to 200 ms.
