# Moving an alert rewrote the samples of a rule that read it

**Found by** the outside test of the operator's tools.

**How it showed.** A rule counted the `ALERTS` of a later rule. After that alert was moved or deleted, or the reader edited, 11 of 23 earlier samples changed.

**Cause.** A reader must not see a later alert's sample of the same time. Which alerts were later was taken from the group as it is now.

**Fix.** A reader of alerts gets a new version when the alerts after it change, and its former version keeps their names.

**Test.** `and_the_place_of_an_alert_that_they_read` failed before.

**Cost.** The catalog holds a group's alert names for an hour after such a reader ends.
