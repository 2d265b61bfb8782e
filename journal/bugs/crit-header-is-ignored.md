# A token's `crit` header was ignored

**Found by** a review of the code.

**How it showed.** A token whose header said that an extension must be understood, such as a binding to a device, was accepted as a plain one.

**Cause.** `jsonwebtoken` 9 does not read that header.

**Fix.** Such a token gets 401. No extension is supported, so no list needs to be compared. That a token cannot be revoked before it expires stays as it is, and a group of rules stays its team's.

**Test.** A case of `sign_on::a_tokens_claims_give_its_rights_and_a_bad_token_is_told_its_fault`.

**Cost.** The header of a token that is not remembered is parsed twice.
