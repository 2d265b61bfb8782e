# A standby that had lagged declared a loss that the store had not had

**Found by** an outside test that held up a standby's reads while its owner flushed and deleted their slots, and then killed the owner.

**How it showed.** Every query of samples got 500 with the advice to run `accept-loss`, and no sample could be written.

**Cause.** A promotion went on with the follower's replay unless that had already shown a loss. A fetch that was still under way then found its slot deleted, which counts as a loss for every signal.
The table of samples left out all later records, and the new owner committed that as a gap.

**Fix.** The check is made when the replay has ended (`Opening::fill_tables`). If it began before the claim and lacks anything, or is a follower's and has failed, it is dropped, and the logs are replayed from the claimed manifest.
The backup is written again after that, since it is what proves that no later owner was deleting slots during the listing.

**Test.** The simulation's `heirs`, which fails without the safeguard `LossByClaim`, and the model `missed_objects`.

**Cost.** Such a promotion is as slow as an opening from the bucket. An opening that meets a true loss now loads and replays twice, since it too begins before its claim.
