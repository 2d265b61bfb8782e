# A record that took its epoch out of the archive revised no distant time

**Found by** reading, after a review noted that a group's two looks disagreed about a database that they had never seen. It was shown in the rules' own tests, and not on real nodes.

**Cause.** The look at times over 65 minutes old took any new database as it found it, so that a new rule would not go through a whole day. But a survey has one stand-in for an archived epoch, and a late record brings its databases back. To a group that began after the archiving those were new, with the record already in them.

**Fix.** In both looks a new database counts as changed. The one exception is the first distant look after the group has come to read more keys.

**Test.** `holes::a_record_that_takes_its_epoch_out_of_the_archive_revises_distant_times`, which failed before.

**Cost.** If an epoch of the last day is archived, rules over wide keys evaluate its times once more.
