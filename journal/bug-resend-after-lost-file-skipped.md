# A line that was resent after its file was lost was acknowledged, and not stored (narrowed)

**Found by** the outside test of the core. No release has it.

**How it showed.** A line was flushed, and its file deleted. The same request came again within 30 s, and got 204. After `accept-loss`, which printed those times, the line was gone.

**Cause.** A database [does not log a retry again](../docs/log.md#writing), and forgot what it had logged only at `accept-loss`.

**Fix.** It also forgets at each flush for age.

**Test.** `sim::damage::a_resend_is_stored_again_once_its_first_copy_has_been_flushed_for_its_age`, which failed before.

**Cost.** A retry that spans such a flush crosses the link again.

**Still open** after a flush for size or memory. Those come every few seconds in an incident, so forgetting at each would let retries fill the link again. That was not measured.
`known_issue_so_it_is_after_a_flush_for_size` is expected to fail.
