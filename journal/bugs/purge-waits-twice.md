# A deletion sometimes took twice as long

**Found by** CI. `deleted_records_are_hidden_at_once_then_leave_the_bucket_and_are_refused_again` gave up after 90 s of waiting, where about 50 are usual.

**How it showed.** Of 24 runs of that test, eight at a time on three cores, 23 took 111 to 115 s and one took 157. Its nodes logged no warning and no takeover. The extra 44 s is one `delete_after`, which is 45 s in that test.

**Cause.** A purge replaces files, waits for `delete_after`, and then lists its database again, in case a paused owner has stored something. The replaced files fall due for deletion at that very moment.
If one was deleted after the store had made the listing and before the answer was taken in, it was in the listing and no longer among the dead files. So it passed for new litter, and the purge waited a whole `delete_after` for a file that was gone.
Nothing was lost or shown wrongly. With the default flags, the status became `processed` after 5 minutes and not 2.5.

**Fix.** A listing leaves out the files that were dead when it was sent.

| Option | Verdict |
| --- | --- |
| List and delete under one lock | A slow listing would hold up all deletions |
| Delete at once whatever the second listing finds | No manifest has listed it, so it looks safe. But any other listing could still date a deleted file anew, and a later purge would wait for that |
| **Remember the dead files from before the listing** | Built |

**Test.** `a_purge_does_not_wait_again_for_files_that_are_deleted_during_its_listing` has the simulated store take 3 s to deliver each listing. Before the fix its first seed took 310 s, with a `delete_after` of 150 s.
The log of the slow real run does not name the file, so that it met this race is inferred from its length.
