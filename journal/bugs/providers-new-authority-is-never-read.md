# A provider's replaced authority was never read

**Found by** an outside test.

**How it showed.** The provider got a certificate of a new authority and a new key, and the operator replaced the file that `tls_ca` names. The withdrawn key went on working, and the new one got 503.

**Cause.** A reload keeps a provider's keys, so that they outlast its outage. Their HTTP client was kept with them, and held the first authority.

**Fix.** Each fetch builds its client, and so reads the file. Comparing the file at each reload was weighed, but then replacing it alone would do nothing.

**Test.** `sign_on::a_providers_authority_is_read_again_when_its_file_is_replaced`.

**Cost.** A client and a connection for each fetch, which is once a minute and at most once a second. The client is built off the serving threads.
