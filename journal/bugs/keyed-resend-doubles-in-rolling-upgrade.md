# A keyed resend of old lines can double during an upgrade

**Found by** the outside test of the fixes to writes.

**How it showed.** In a bucket that 0.4.0 had founded, whole-second lines from before its upgrade went through a gateway of 0.5.0, and again through a newer one, to an owner of 0.5.0. There were then 40 for 20.

**Cause.** Newer gateways [heed such lines' keys](keyed-lines-merge-in-upgraded-bucket.md), and the old owner lacks that origin's alias.

**Still open,** with no test in the project, since it takes a node of 0.5.0.

**What would not do.** Ignoring those keys until the cluster's version is 4. That would merge distinct lines for as long, and a loss is worse than a double. Answering 503 until then has not been tried.
