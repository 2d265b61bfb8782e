# An import ignored warnings on the list of names

**Found by.** A lead from the outside test of the operator's tools, which a later test of them showed.

**How it showed.** A source with a store down answers 200 with a warning and fewer names. The import copied those, and reported success.

**Cause.** Only `data` was read.

**Fix.** A warning stops the import, which names it and the time to go on from.

**Test.** `an_import_fails_if_the_source_warns_that_its_list_of_names_is_short`.

**Cost.** A source that always warns cannot be imported until it is mended.
