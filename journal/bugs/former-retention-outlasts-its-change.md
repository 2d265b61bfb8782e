# A tenant's former retention went on after `treering limits` had returned

**Fixed,** before any release had it.

**Found by** the outside check. It raised a retention from 1 hour to 24, waited for the command's reply, and sent 60 lines that were just under an hour old. All were acknowledged, and 13 then vanished.

**Cause.** What one policy has erased, every later one must erase too. A change is drafted before the coordinator makes it, which can be up to 20 s later. So the draft ends the former retention 20 s ahead,
and the command returned as soon as the change was made.

| Option | Verdict |
| --- | --- |
| End the former retention at the moment of the change | Only the coordinator knows that moment, and the policy is already stored. The map would need a time for each version. Not built |
| Refuse at once all that the former retention will take | The command would return in 3 s, but would hide up to 20 s of stored records early, for an operator who had asked to keep more. Not built |
| **Return once the former retention has ended** | Chosen. Such a change takes about 23 s, and nothing stored changes |

After a long stop of the cluster, expiry catches up at twice the speed of time. If it has not within a minute, the command fails, and says that the limits are stored.

**Test.** `erasure::once_a_longer_retention_is_confirmed_the_former_takes_no_acknowledged_record` in the simulation found 27 of 42 before the fix. The outside script now finds 60 of 60.
