# A key with a leading zero made every token get 401

**Found by** an outside test.

**How it showed.** A provider published its RSA modulus with 257 bytes, as Java's `BigInteger` gives it. Every good token was told that it had a wrong signature.

**Cause.** The bytes went to `ring` as they were, which refuses that form at each check.

**Fix.** A key's numbers are read as numbers. That also covers the exponent, padded Base64, and the coordinates of a curve's point, which the same code makes a byte too long or too short.

**Test.** `sign_on::a_keys_numbers_may_have_leading_zeros`.

**Cost.** None.
