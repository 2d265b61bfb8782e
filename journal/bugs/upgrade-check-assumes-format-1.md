# The outside check failed every upgrade from d01889f

**Found by** the check itself, with `--scenario upgrade` and that release as `--old-binary`. The fault was in the check.

**How it showed.** With seed 8105 it reported `Doubled` 21 times. Three lines at a whole second had been sent in two different batches, and counted twice 25 s before the upgrade, while only d01889f ran.

**Cause.** It took any old release to be of format 1, whose lines never count again. Format 2 counts such lines [once for each batch](rebatched-whole-seconds-double.md), and every other scenario allows that.

**Fix.** It reads the format from the map that the old binary wrote. For format 2, all requests are judged as if one version had taken them. That is stricter than `rolling-upgrade`, which lets a line count
once for each version. Format 1 is judged as before.

**Test.** The cases `stopping_all` in `check::tests`: two batches may count twice only under format 2, and an unchanged resend across the upgrade may not. The history that had failed passes with the format added to it.

## It took format 3 for format 1 too

`rolling-upgrade` from 1a51bcd1, with seed 301 and test builds, reported `Doubled` 47 times and `WrongTotal` 398 times, beginning while only that release ran. The fix above had named format 2 alone, and now holds from 2 on.

Judged again, that history has neither: 41,569 answers held through 26 faults, and writes paused for 1.19 s. It still fails with three `UndueRefusal`, in which a repeat was counted as rejected.
Each of those replies came from a node that had not been upgraded yet, and that is a bug of 1a51bcd1 which has been fixed since.

A second reader confirmed that from the history. The three replies came 15, 23 and 6 s before their nodes were replaced, and the first before any new node ran. The gateway words the reply, so no later release can prevent that one.
Upgraded nodes named only repeats in 30 replies, and rejected nothing in any. So this scenario can fail from 1a51bcd1 whatever the new build does.
