# The checks failed on a clean machine

**Found by.** The outside run of `.ci/run`.

**How it showed.** `alerts_reach_alertmanager_through_the_loss_of_their_evaluator` failed, since Alertmanager exited at once.

**Cause.** Debian's build reads its templates from a fixed path, and the package was only unpacked. Machines that had once installed it hid
that.

**Fix.** `.ci/install-clients` copies the templates there. It also pins the Python linters.

**Test.** The same test, with a real Alertmanager.

**Cost.** None.
