# `fsck` named a damaged file without its folder

**Found by** the outside check's scenario `damage`, with seed 8102.

**How it showed.** A file of labels was cut short while its database's log had samples. Beside the right problem, `fsck` gave a second that named only the file's last part, which no cure takes.

**Cause.** The log's records are verified in memory, beside copies of the files of labels, and the error was about such a copy.

**Fix.** Each copy's checksum is checked first, and a failure names the object in the bucket.

**Test.** `damage::fsck_names_labels_that_are_cut_short_in_full_when_it_checks_the_log` failed before, with the check's very words.

**Cost.** Those files are hashed once more.
