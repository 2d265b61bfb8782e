# A keyed resend of old lines can double during an upgrade

**Found by** the outside test of the fixes to writes.

**How it showed.** In a bucket that 0.4.0 had founded, whole-second lines from before its upgrade went through a gateway of 0.5.0, and again through a newer one, to an owner of 0.5.0. There were then 40 for 20.

**Cause.** Newer gateways [heed such lines' keys](keyed-lines-merge-in-upgraded-bucket.md), and the old owner lacks that origin's alias.

**Fix.** Below cluster version 4, a newer gateway answers 503 to a request that needs an alias which 0.5.0 lacks. That is a keyed request with lines from before the identity switch that have whole seconds, or bytes that are not UTF-8.

**What would not do.** Ignoring those keys until the version is 4. That would merge distinct lines for as long, and a loss is worse than a double.
The only origin whose alias an old owner knows has 14 bits for the key, which would lose lines too.

**Test.** `a_key_whose_alias_an_old_owner_lacks_is_retried_until_the_upgrade_has_ended` failed before.

**Cost.** Such a request waits for the end of the upgrade, unless its retry reaches an old gateway. A bucket that 0.5.0 founded has no such lines.

**Since [one upgrade path](../one-upgrade-path.md),** no node of 0.5.0 serves beside a newer one. So every case here is gone, and with them the fix and its tests.
