# Lines that differed only in bytes that are not UTF-8 counted once

**Found by** comparing the manual's rule for such bytes with its promise that distinct inputs stay distinct.

**How it showed.** Two requests each had a line of one stream and nanosecond, in Latin-1: `cafè` and `café`. Both were acknowledged, and one line was returned.

**Cause.** Such bytes became U+FFFD before a line's identity was taken, so these were [identical lines](identical-lines-merged.md).

**Fix.** A line that shows U+FFFD in its text, its metadata or its stream's labels has a hash of those fields, as they were sent, in its origin (`ingest/gaps.rs`).
The hash is the same in any batch, and the origins of earlier releases are its aliases. A hash in the metadata would have shown in answers, and had no alias.

**Tests.** `e2e/broken_text.rs` sends each protocol and field. `crates/logs/tests/repeats` has each kind of clock, which fails without the new origins, and new batches and the upgrade.

**Cost.** Each line is searched for U+FFFD. Such a line can now count twice if it is resent [during a rolling upgrade](rolling-upgrade-doubles-lines.md),
or in another protocol while its stream's labels are not UTF-8. One that an earlier release stored still hides its later twins.
The first form of this fix [doubled whole requests across the upgrade](one-gap-doubles-request-across-upgrade.md).
