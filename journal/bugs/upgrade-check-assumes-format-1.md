# The outside check failed every upgrade from d01889f

**Found by** the check itself, with `--scenario upgrade` and that release as `--old-binary`. The fault was in the check.

**How it showed.** With seed 8105 it reported `Doubled` 21 times. Three lines at a whole second had been sent in two different batches, and counted twice 25 s before the upgrade, while only d01889f ran.

**Cause.** It took any old release to be of format 1, whose lines never count again. Format 2 counts such lines [once for each batch](rebatched-whole-seconds-double.md), and every other scenario allows that.

**Fix.** It reads the format from the map that the old binary wrote. For format 2, all requests are judged as if one version had taken them. That is stricter than `rolling-upgrade`, which lets a line count
once for each version. Format 1 is judged as before.

**Test.** The cases `stopping_all` in `check::tests`: two batches may count twice only under format 2, and an unchanged resend across the upgrade may not. The history that had failed passes with the format added to it.
