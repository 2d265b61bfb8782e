# A rule has a predecessor, and an evaluator has a fence

**Problem.** [Revisions](revisions.md) left four wrong answers. Two came from one cause: the catalog knew that a version had ended and that another had begun, but not that the second replaced the first.

## Moves and new labels

A rule that moved from a group with a `query_offset` of 30 s to one with none left a gap of 30 s, and the other way round it recorded 30 s twice. A rule that got new labels and went
from 2 m to 5 s showed both series, and so a doubled sum, for up to 2 m.

| Option | Verdict |
| --- | --- |
| Cut all groups at the edit's own time, with no offset | No guess at all. But an edit of a group with an offset of 10 m would show 10 m later, and a deleted rule would run on. Not built. |
| Give both the same cut if the two requests come within 10 s | A timer, and it must change a stored end. Tools store and delete in either order. Not built. |
| The old version writes its end at the new one's first time | It is often on another node, so both show until it has caught up. Not built. |
| **The new version takes over from the likest namesake** | Chosen. It begins where that one would end if it were removed now, and ends its series in the write that has its own first samples. |

A wrong choice of predecessor only moves a new rule's first time by an offset, or ends a removed rule's series up to an interval sooner.

What failed: at first every new namesake was a rival that might yet give the series, so that it was left alone. A rule that changed group, expression and interval
while a namesake merely moved then still showed twice. A rule that is a copy of another lost one is now no rival.

## Look-ups

A look-up proved a series present by finding its id in a block. That cannot see a withdrawal, which may be in another file or epoch. Recorded series that pass that test are now read as a query
reads them, the last ten minutes first. A list of names or values still tries one witness for each text. The test of the known issue was too weak: a real withdrawal leaves the series' end marker, which also counted as a sample.

## An evaluator that wakes

A compare-and-swap needs something to compare, and the successor has nothing where the rule gives nothing.

| Option | Verdict |
| --- | --- |
| Write a placeholder first, and have a successor raise every revision | 65 minutes of every recorded series written again at each move. Not built. |
| Ask the map just before writing | The pause can come after that, and a part waits up to a tick at its gateway. Not built. |
| **The write carries the generation that last changed the queriers, and the owner refuses an older one** | Chosen: one number in the map and in a part's head, and no request. |

A hash of the queriers' addresses would come back when the paused node rejoins. Any change of queriers now fails the rules' writes that are under way, and they are tried again within about a second.
A write that an owner took before it saw the change is as good as one from before the change, and is checked like a late record.
