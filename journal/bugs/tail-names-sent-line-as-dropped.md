# A tail named a line as dropped although it sent it

**Found by** an outside test, with an old `start`. That run was not kept, so this cause comes from a reading of the code.

**Cause.** The history that a tail sends can end inside a second, or inside a stretch of many where `start` is old. A late line in the part that had been
read was sent, but the count had risen in a second with unread lines, so that was also named in `dropped_entries`.

**Fix.** A second is named only if its count rose by more than the lines that were sent.

**Test.** `a_late_line_that_is_sent_is_not_also_named_as_dropped`, which failed before.

**Cost.** None. A late line that the tail's filters would have removed [can still be named](tail-ignores-old-lines.md).
