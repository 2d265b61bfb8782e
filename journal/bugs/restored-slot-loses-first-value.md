# A value written during a gap replaced the acknowledged one for good

**Found by** the outside check's scenario of damage.

**How it showed.** A slot with an acknowledged sample was lost. Another value for its series and millisecond got 204. Once the slot was back, every node showed the second.

**Cause.** The older file wins, and a restored gap was flushed as the newest. A series that the gap had defined also has two ids, which readers took in the order of their files of labels.

**Fix.** A gap's samples get the sequence 0, which a table with a gap does not use, and they come before merged files of that sequence. Readers take a series' ids by age.

**Test.** `gaps::a_restored_gaps_values_win_over_those_that_came_since`, with and without flushes and merges before and after. It failed before the fix.

**Cost.** None. The second value is [still acknowledged](conflict-with-lost-file-acknowledged.md), and is hidden once the slot is back.
