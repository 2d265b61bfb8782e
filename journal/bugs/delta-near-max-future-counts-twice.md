# A delta that was refused as too new moved, and its resend counted again

**Found by** reading the code, and shown by the outside test of clients, with a sender whose clock is about `--max-future` fast.

**Cause.** If any claim of a request met a conflict, all its refused claims tried an earlier millisecond, whatever they were refused for. One
that was too new could so be stored a little earlier. By the resend its own millisecond was allowed, so it was stored there too.

**Fix.** Only a conflict moves a claim, since only a conflict lasts. Each other refusal is the point's, with its own reason.

**Test.** `only_a_conflict_moves_a_delta` in `ingest`. **Cost.** None.
