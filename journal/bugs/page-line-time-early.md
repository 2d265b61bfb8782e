# One line in eight was shown a millisecond early

**Found by** the outside test of the page.

**How it showed.** Lines 1 ms apart had repeated and skipped times.

**Cause.** `Number(nanos)` is exact only to 256 ns, and `Date` cuts off what falls just short of a millisecond.

**Fix.** Times that come as text are divided as `BigInt`. Those that come as numbers are rounded to the microsecond first.

**Test.** "lines have their own milliseconds" in `web/test/details.js`, which fails on d01889f.
