# A lower `limit` erased what a group had recorded

**Found by.** The outside test of rules and alerts.

**How it showed.** A rule had three series, and its group got `limit: 2`. One late sample then took all 54 earlier samples.

**Cause.** A change of the limit began no new version, so earlier times were revised under the new limit, and failed.

**Fix.** It begins new versions of the rules. A recorder's id has its start, so they get new ids, and the stored recipes stay as they are.

**What did not work.** Keeping the samples of any time that fails was dropped on paper. Those times would have missed their late records, and a raised limit would still have filled in the past.

**Test.** `earlier_times_keep_their_groups_earlier_limit` failed before.

**Cost.** For an hour after such an edit the group's series count twice, as after any other.
