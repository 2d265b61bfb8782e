# Two loads of one namespace left groups of both files

**Found by** the outside test of rules.

**How it showed.** Two files were posted at once to two nodes. Both got 202, and 4 of 10 such pairs left a mixture.

**Cause.** Each file was decided in the first object that it changed, so nothing put two files in order.

**Fix.** A namespace's files are all decided in one object, which notes the last. A node decides its own only if that note is the one from before it read the groups, and that file is stored whole.

**What was rejected.** Letting the later timestamp win in each group leaves the groups that only the earlier file has. Comparing the object's version would make loads of other namespaces undo each other's attempts.

**Test.** `one_of_two_files_that_are_loaded_together_is_stored_whole`.

**Cost.** A file takes one more LIST. One that changes a single group takes up to two more PUTs, one after the other. A request with a lone group costs as before. Nodes of 0.5.0 keep no order.
