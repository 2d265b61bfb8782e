# One lost file held up `--delete-older` for its whole database

**Found by** a reading of the code.

**How it showed.** In the simulation, a file of samples was lost, and the retention was cut. A sound file of lines kept its expired records.

**Cause.** The owner always took the first file that was due, and after a failure slept and took the same again.

**Fix.** A pass goes on with the other files, and the damaged ones are tried again after five minutes.

**Test.** `sim::retention::a_lost_file_holds_up_the_deletion_of_no_other_files_records`, which failed before.

**Cost.** None. The index of spans is still rewritten only after all its segments, and a table with a gap not until that is closed.
