# A short file of limits took a node past its memory

**Found by** a trial of the endpoints at and past their limits, on one node with `--memory 1GiB`.

**How it showed.** A file of 30 KB, with 200 `drop_labels` in the block `limits` and 3,000 empty overrides, took the node past 1.5 GiB in 7 s. So did one whose 3,000 overrides were aliases of a block of 500 KB. Lists that were nested 60,000 deep took 7 s to refuse.

**Cause.** Only the request's size was limited. Each named tenant holds a copy of what it inherits, and each alias is spelled out.

**Fix.** The text first passes the reader that files of rules have, which counts aliases and depth. That also refuses a key that is there twice, so the file's own check is gone. Each block is then counted as it is read: 16 MiB as stored, and 128 MiB of compiled patterns.

**Test.** `policy::a_short_limits_file_that_stands_for_too_much_is_refused`.

**Cost.** The text is parsed twice. A file with 100 labels for each of 1,500 tenants still loads, in 9 s, with a peak of 296 MiB. A file past those sizes no longer loads, though one that is stored stays in force.
