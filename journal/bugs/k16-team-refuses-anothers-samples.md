# One team's sender had another team's true samples refused

**Found by** an outside test of 0.6.0.

**How it showed.** A team wrote zeros into another's series for the coming minute. The true samples were refused as conflicts, and their alert did not fire.

**Cause.** Nothing tested a write against selectors.

**Fix.** A gateway refuses a series, stream or resource outside its sender's selectors, as `forbidden`, before a delta claims its time. A `write` right may have selectors. One without takes those of its holder's `read` right, since that is how teams had to be set up. Accepting records that lack the tested label would have refused less after an upgrade, but left the platform's own series, such as `up`, open to the same forgery.

**Test.** `teams::a_confined_sender_writes_only_within_its_selectors`, on a real node.

**Cost.** A confined sender's series each take the slower of the two checks of labels, and its selectors. Others pay one branch. A team's token that also writes other records needs `selectors = ['{}']`.
