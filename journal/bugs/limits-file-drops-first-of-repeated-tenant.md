# A tenant that the limits file named twice lost its first block

**Found by** the outside test of tenants' limits and deletions.

**How it showed.** A second `audit:` block, with only a rate, replaced one that kept lines for 20 days. With `--delete-older`, those lines then went by the default retention.

**Cause.** `overrides` was read into a `BTreeMap`, in which serde lets the last key win.

**Fix.** It is read as a list, and a repeated name is refused. A file that is already stored is still read as before. Rule files refuse repeated keys, and so does TOML, in which the other files are.

**Test.** `a_limits_file_that_says_anything_twice_is_refused`, which also repeats a setting and each top-level key.

**Cost.** None.

**Rejected.** YAML's own mapping type notices a repeat, but takes `7` and `'7'` for two keys.
