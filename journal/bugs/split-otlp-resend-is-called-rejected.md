# Stored lines of a split OTLP resend were called rejected

**Found by** the outside test of suspected bugs, and under faults, where one run had 2,468.

**How it showed.** 100 different lines were sent, and again in two halves. The replies called 18 rejected, and all 100 were stored once.

**Cause.** A line that was at the edge of its first request may be a twin, and is named. `rejected_log_records` counted those with true refusals, though OTLP means by it that records were dropped.

**Fix.** The count leaves repeats out. The message still names them, which makes it a warning in OTLP's terms. A Loki push has no such form, and is answered as before.

**Test.** `a_repeat_is_a_warning_and_no_rejection_in_otlp` failed before. **Cost.** A program that wants the number of repeats reads it from the message.
