# An import translates nothing twice

**Problem.** An import reads stored records and writes them as a sender's. From a Prometheus that is right. From the cluster that the target was copied from, it [relabelled samples twice](bugs/failover-import-relabels-twice.md), [turned rules' samples into senders'](bugs/failover-import-overwrites-recorded-series.md), and [could not match deltas](bugs/failover-import-doubles-deltas.md).
The guard sends the same records to a cluster that never fails, and compares whole scans.

## Relabelling

| Option | Verdict |
| --- | --- |
| Store everything from a Treering as it is | A tenant that moves to a cluster with a new `drop_labels` would bring the label along. |
| Store it as it is if both have equal rules, and otherwise apply all | One `drop` that is added after the move would bring the bug back. |
| **Apply the target's rules that the source has not** | Chosen. With equal rules that is none, and with no rules at the source it is all. |
| Apply the further rules in the command, as for deltas | The target could then not see that they merge two series. So those series are named and left out, unless a plain write gives the same labels. |

Most rules give the same on a second run. Those samples still go as a sender's, and need no fence. Skipping the tenant's rules needs the fence's rights, or any writer could store a label that was to be dropped.
The target's own message for deltas would not do: it stores a series as unchanged by any rule, which collides with the live sender that the rules put there.

A filter that only the target has may test a label that the source has dropped. Skipping it would store series that the target means to keep out, and running it [left out series that it keeps](bugs/import-drops-what-a-widened-filter-keeps.md). So a drop counts only if it rests on no such label, and otherwise the import fails.

## What rules gave

| Option | Verdict |
| --- | --- |
| Advise an `--end` at the loss | Nobody knows that moment well, and a mistake is for good. |
| Copy the source's samples as the rule's own, where the target has none | An `absent` rule gives nothing where all is well, and the idle source's 1 would be copied. |
| Leave out only where the target has samples of that rule nearby | Fails for the same rule. |
| **Leave out from the time at which the target got the rule** | Chosen. The imported records revise the target's own samples. |

`ALERTS` is never revised, so for the lost minutes the target keeps what it evaluated without their records. Copying the source's would be right for those minutes and wrong for all later ones, and nothing stored says where they part. The import names the times that differ.

**A wrong guess.** A review expected `detected_level` to be detected twice too. The guard has lines with a sender's level, a stream's, a clashing one and a detected one, and they come out equal with no change to how levels are sent: the import already sends a level unless the target would find the same.
