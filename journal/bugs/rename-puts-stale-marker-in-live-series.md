# A renamed group ended the series that had gone on

**Found by** the outside test of rules.

**How it showed.** After a rename with no fault, a series had a gap until a later revision. A rule that read itself had it for good, and its count fell back to 1.

**Cause.** A former version leaves its series to a successor by writing no marker. A revision of one of its later times then took the series for living, and ended it there.

**Fix.** A version ends series only at its first time past its span. At later ones it only withdraws what it had stored.

**Test.** `a_renamed_group_ends_no_series_when_its_later_times_are_revised`.

**Cost.** None.
