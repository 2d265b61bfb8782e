# On MinIO with versioning, a restored backup was taken for damaged

**Found by** the outside test of the operator's tools.

**How it showed.** A prefix was emptied and restored. A database that had been opened after the backup failed as damaged, and after a later epoch no
node started.

**Cause.** MinIO lists a folder that holds only delete markers. Three checks took a listed folder for proof of a database.

**Fix.** Each looks for an object in it.

**Test.** `sim::spares::a_folder_of_deleted_objects_is_no_trace_of_a_database`, which failed before.

**Cost.** One more LIST at a node's start, and one for each such folder of a later epoch.
