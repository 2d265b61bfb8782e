# `Idempotency-Key` was ignored for lines dated before an upgrade

**Found by** the outside test of suspected bugs.

**How it showed.** In a bucket that 0.4.0 had run on, ten requests with ten keys carried the same line, dated an hour before. All were acknowledged, and one line was kept.

**Cause.** A line dated before the identity switch came out byte for byte as in 0.4.0, which knew no keys, so that a resend across the upgrade would count once.

**Fix.** Such a line keeps format 2's text, and gets an origin from its key. That origin has as aliases the ones that the same request gets with no key. So keys tell requests apart, and a resend still finds what 0.4.0 or 0.5.0 stored.
Its bits lie among format 2's origins for bytes that are not UTF-8, whose aliases nodes of 0.5.0 already know.

| Also weighed | Why not |
| --- | --- |
| The usual origin of a key | It has no alias, so every keyed request that spans an upgrade would count twice |
| Pass the key off as a hash of such bytes, with no new alias | A request of whole seconds has 14 bits for it, so 200 identical requests would more often than not lose one. Its origin also changes with the lines' order |
| Let the first key claim the old identity, as a delta claims a millisecond | It is exact, but makes lines depend on the retention and limits of samples |

**Tests.** `keys_hold_for_lines_that_are_dated_before_an_upgrade` runs the random agents, and failed before. `a_request_whose_key_an_earlier_release_ignored_counts_once_when_it_is_resent` holds the aliases over 300 random requests.

**Cost.** A new origin in the format. A line that was stored with no key is a copy of every keyed line with its content and, at whole seconds, its request, since nothing says which key it had.
While an owner of 0.5.0 serves beside newer gateways, it lacks the alias for whole seconds. So a keyed request of such lines [waits for the end of the upgrade](keyed-resend-doubles-in-rolling-upgrade.md).
