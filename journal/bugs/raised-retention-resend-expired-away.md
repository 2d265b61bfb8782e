# Samples resent after a raise were deleted by the old floor

**Found by.** The outside test of the operator's tools.

**How it showed.** The retention was shortened, and the manifest PUT that dropped the expired file was throttled. The retention was raised,
and the 50 samples sent again. They were acknowledged and returned, and were gone once the PUT got through.

**Cause.** The owner read the floor before the PUT, and its table used the old list of files until after it. It found the samples in the
doomed file, and logged nothing. The root is that one token lived through a rise and a fall of the floor.

**Fix.** The map that lowers the floor gives a new token to every database that reaches below the old one (`leases::renew_tokens`). The new
opening's claim either follows the slow PUT, and then lacks the file, or makes it fail. A writer takes bounds only from a map that names its
token, so an old table never sees the low floor. This needs nothing of the engines, and no new field in the map.

**Test.** `sim::retention::what_is_sent_again_after_a_raise_is_no_repeat_of_what_was_deleted`, which failed before, and the model
`retention`.

**Cost.** A change of retention opens the oldest epoch's owned databases anew. In a cluster of one epoch that is every database, and writes
wait for the replay.

**What did not work.** The first design was only the new token. Its model broke at once: see [the repeat that an old owner
acknowledged](fenced-owner-acknowledges-repeat.md). Reading the floor again after the PUT was never enough, since the samples are
acknowledged while it is in flight.
