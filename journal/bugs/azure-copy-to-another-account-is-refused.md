# A backup between two Azure accounts was refused

**Found by** an outside test of the manual.

**How it showed.** With one container name in both accounts, the command said that the target must be outside the source.

**Cause.** Only S3's endpoints told two ends apart.

**Fix.** Azure's account and endpoint do too.

**Test.** `bucket::tests::containers_of_one_name_in_two_azure_accounts_are_two`.

**Cost.** None.
