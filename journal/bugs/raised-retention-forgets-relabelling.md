# Samples that a longer retention brought back had lost their relabelling

**Found by.** An outside test of 0.6.0.

**How it showed.** `drop_labels` was added, that time expired, any limits were loaded, and the retention was raised. A resend of the samples that came back counted twice: 60 for 30.

**Cause.** Former rules were forgotten once the floor had passed them, but the floor can fall again. The fences of imports were forgotten in the same way.

**Fix.** Both are kept until the epochs of their times are dropped, below which no floor can fall.

**Test.** `relabelling::samples_that_a_longer_retention_brings_back_have_the_rules_of_their_time`, in the simulation, which failed before.

**Cost.** A cluster that never starts an epoch keeps all former rules and fences. Its tenants' samples stay on the path for relabelling after their last rule has gone, and old fences count towards the limit of 1,000.
