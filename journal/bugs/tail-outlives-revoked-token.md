# A tail outlived its token

**Found by.** The outside test of guards and limits.

**How it showed.** After the token was removed and SIGHUP sent, requests got 401 and the open tail went on sending lines.

**Cause.** Credentials were checked once, before the upgrade.

**Fix.** A request for an upgrade carries a check that can be repeated. The tail runs it before each poll and each frame, and closes with
the reason.

**Test.** `a_tail_closes_when_its_token_is_revoked`.

**Cost.** A look-up in a hash map for each poll and frame.
