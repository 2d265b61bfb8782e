# Run showed the former tenant's data under the new name

**Found by** the outside test of the page.

**How it showed.** After another tenant was typed, Run gave the former one's records, with no sign of it.

**Cause.** Requests use what "Use" last stored, and nothing compared that with the fields.

**Fix.** Running a query puts the fields to use. Until then the header says "Not in use yet". Applying each field as it loses the focus was
rejected: it would send a user without the password.

**Test.** "running uses the tenant that is typed" in `web/test/details.js`, which fails on d01889f.
