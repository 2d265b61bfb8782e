# `fsck` passed a bucket with a damaged object of rules or of spellings

**Found by** the outside test of the operator's tools, and a reading of the code.

**How it showed.** `rules/groups/NN` failed its checksum. `fsck` exited with 0, and nodes answered the rules' API with 500.

**Cause.** It read only what the cluster itself writes.

**Fix.** It also decodes every object in `rules/groups/` and `spellings/`. Nothing lists the spellings, so it cannot tell that one is missing. [An object of groups has a mark](missing-rules-object-unnoticed.md).

**Test.** On a real node, `damage::fsck_names_a_damaged_object_of_rules_or_of_spellings`.

**Cost.** Two LISTs, and a GET for each such object.
