# Giving up one list of files gave up the other lost ones too

**Found by** the outside test of the operator's tools.

**How it showed.** Three long lists lost their bases. `fsck` named one, and `accept-loss` of that took all three signals, although two could have been restored.

**Cause.** `fsck` stopped at the first error of loading a manifest. The command treated any base as the whole manifest.

**Fix.** `fsck` tries every list. Giving up a base empties only the lists that use it. The database opens once each is restored or given up.

**Test.** `sim::bases::each_of_two_lost_bases_is_named_and_given_up_on_its_own`.

**Cost.** One command for each lost list.
