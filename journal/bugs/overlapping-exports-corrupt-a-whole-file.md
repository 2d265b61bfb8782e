# Two exports at once left a corrupt file

**Found by** the outside test of the operator's tools.

**How it showed.** A scheduled run began while the last was still writing. The result could not be read, and later runs kept it.

**Cause.** Both wrote to one unfinished file, and the second went on after the first had renamed it.

**Fix.** A run locks its folder, and a second fails at once. The lock ends with its process. A file that is already corrupt now fails the next run by name.

**Test.** `repeated_exports::an_export_refuses_a_folder_that_another_is_writing_to`.

**Cost.** Runs for different times of one signal can no longer share a folder at once.

Separate names for unfinished files would not do: the later rename would drop rows that only the other run had.
