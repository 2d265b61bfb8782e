# A revoked token worked for as long as another file kept being written

**Found by** an outside test.

**How it showed.** A tool wrote the file of `--tenant-limits` anew every second, with the same text. A token that was removed from the credentials still worked 30 s later, and no gauge said so.

**Cause.** One loop watched all four files, and waited until their inodes, sizes and times had all been at rest for 2 s together.

**Fix.** The credentials, the limits and the certificate each have a loop of their own, which compares contents. Separate loops alone would have left the same fault in a credentials file that is itself written every second.
The bytes that were seen to last are the ones that are applied. Reading the file once more could meet it half written, and with an unchanged text nothing would then try again.
A file whose text differs at every look is still taken only on SIGHUP, since half a file of credentials can grant more than the whole.

**Test.** `access::a_token_is_revoked_although_a_tool_keeps_writing_the_files`.

**Cost.** Each file is read every 2 s, where it was only looked at.
