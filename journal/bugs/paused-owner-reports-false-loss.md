# An owner that woke from a long pause reported a loss that was none

**Found by** the project's outside check, on seed 41002.

**How it showed.** It logged "a file of labels is lost: run treering fsck". No answer was affected.

**Cause.** Its audit looked for the files of its own manifest before it had learnt of its heir, which had compacted them.

**Fix.** It logs the loss only once the bucket has confirmed that the map still names it. It mends the loss at once, as before.

**Test.** `sim::audits`, which failed on its second seed before. It also checks that a true loss is logged.

**Cost.** One GET for each loss. If that fails, the line is not logged, and queries and `fsck` still name the file.
