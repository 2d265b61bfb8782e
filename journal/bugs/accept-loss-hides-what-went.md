# `accept-loss` could give records up and print only an error

**Found by** the outside check, which saw the error, and a reading of the code.

**How it showed.** A slot concerns several databases. One was opening anew, so the command failed with 503, and a second run printed only that one's loss.

**Cause.** The first error replaced the answers of the other databases, and of the same database's other signals.

**Fix.** The error also lists what has been given up.

**Test.** `accept_loss::tests::one_owners_failure_hides_nothing_that_others_gave_up`, which failed before.

**Cost.** None. An owner whose reply is lost still tells only its own log.
