# `accept-loss` printed "logs", and took exemplars and metadata

**Found by** the outside test of the archive and of repairs.

**How it showed.** A cluster had only metrics. A file was given up as "logs", and the exemplars and metadata were gone.

**Cause.** Those, and the state of rules, are stored as lines of internal tenants. The message named only the table.

**Fix.** It names all that the table can hold. The manifest does not say which of them a lost file or slot had, so it cannot be more exact.

**Test.** `sim::damage::the_retry_of_a_command_that_failed_says_what_that_gave_up`.

**Cost.** A longer line.
