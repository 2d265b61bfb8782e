# Lines that differ only in bytes that are not UTF-8 can count once (open)

**Found by** comparing the manual's rule for such bytes with its promise that distinct inputs stay distinct.

**How it shows.** Two requests each have a line of one stream and nanosecond, in Latin-1: `cafè` and `café`. Both are acknowledged, and one line is returned.

**Cause.** Such bytes become U+FFFD before a line's identity is taken, so these are [identical lines](bug-identical-lines-merged.md).

**No fix has been tried.** A hash of the bytes as sent could go into the line's origin or metadata. That changes the identity of every such line, so without
an alias a resend across the upgrade would double, which is likelier than the merge.

**Test.** `known_issue_lines_that_differ_only_in_bytes_that_are_not_utf_8_both_count`, in `e2e/translation.rs`, is expected to fail.
