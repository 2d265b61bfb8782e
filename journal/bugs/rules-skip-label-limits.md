# Rules skipped the limits on labels

**Found by.** The outside test of guards and limits.

**How it showed.** A recording rule stored a series with 1,001 labels.

**Cause.** Only the write protocols' decoders checked.

**Fix.** A rule's series past the limit is refused alone, and the rule shows why. An alert with such labels is still sent.

**Test.** `a_series_past_the_limit_on_labels_is_refused_alone`.

**Cost.** None measured.
