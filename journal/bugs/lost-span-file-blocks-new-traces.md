# One lost file of spans failed every look-up by id

**Found by** the outside test of the operator's tools. A flushed file of two days ago was lost, and a new trace could neither be fetched nor
searched for.

**Cause.** A trace can have spans at any time, so a look-up asks every index. A flush's index lay only in the flush itself. A lost index file
had the same effect.

| Option | Why not |
| --- | --- |
| Skip files far from the trace's time | A trace with an old span would come back short, in silence |
| A filter of keys in the manifest | By arithmetic 50 kB to 2 MB for each flush, in every write of the manifest |
| A file of a new kind | The release before refuses a list that has one |
| An index file with the flush's own sequence | An owner of the release before would merge it as one run with the compaction's index, out of order |

**Fix.** Each flush writes a spare of its keys, which leaves with it in its first compaction. It is read only if the flush cannot be. To the
release before it is an ordinary index file, with an empty directory in case it is given one to compact. Where an index file is lost, the
segments of its time are asked through their own locators, so no query fails.

**Tests** (`traces/tests/traces/losses.rs`). `any_one_lost_file_fails_only_the_look_ups_of_its_own_traces` loses each file in turn, and failed
before. Another checks that a flush lost with its spare still fails.

**No fix is possible** for a flush of the release before, which has no spare, for a lost slot of the log, or for a manifest that is lost with its spare, and so names no file or log. In one history the lost object has
a span of the trace, and in the other it has not. What is left in the bucket is the same, and the right answers differ, for a search too,
since it gives the trace's root, duration and counts. Those queries fail by name.

A filter of each slot's trace keys in later footers could spare most look-ups, for slots that are yet to be written and are not a log's last. It would grow every footer, and was not built.

**Cost.** One more PUT and one more entry in the manifest for each flush of spans.

**Still open,** for those three cases. `tests/known-issues/lost_slot_fails_new_traces.py` shows the slot's, and is expected to fail.
