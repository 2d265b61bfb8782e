# A standby that was slow to load stranded late samples

**Found by** an outside test that held up a new standby's reads until the files that it was loading had been compacted and deleted.

**How it showed.** The standby was shown as warm, and later took over. Of 30 acknowledged late samples, 13 then vanished with no error. `fsck` called a new file damaged.

**Cause.** A table opens without a file of labels that it cannot find, so that a true loss does not stop writes. A follower's did so too, and counted as sound. It took the next manifest for a compaction.
As the owner, it flushed the log's samples as orphans, with no mark that their series had begun earlier.

**Fix.** Only a replay that began with the claimed manifest may go on without an object (`Origin`, in `database/src/open/fill.rs`). In any other, such a table is closed: its follower is not warm, answers nothing,
and starts over at the next list of files. A promotion drops it.

**Test.** The simulation's `heirs`, which fails without the safeguard `LossByClaim`, and the model `missed_objects`.

**Cost.** None on a sound bucket. While a file of labels is really lost and its owner has yet to notice, a standby that is loading stays cold.
