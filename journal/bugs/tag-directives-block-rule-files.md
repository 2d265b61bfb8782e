# One rule file of `%TAG` lines kept all tenants from loading rules

**Found by.** The test of [the return to libyaml](rule-file-syntax-changed.md).

**How it showed.** After a 3 MB file of 200,000 directives, another tenant's small file had no answer in 60 s.

**Cause.** libyaml compares each directive with all before it, and copies its prefix for each use. A node reads one file at a time.

**Fix.** A file with over 1 KiB of such lines is refused before it is parsed. No rule file needs any.

**Test.** `a_file_that_multiplies_is_refused_and_one_that_shares_is_not`, which failed before.

**Cost.** One more pass over the text.
