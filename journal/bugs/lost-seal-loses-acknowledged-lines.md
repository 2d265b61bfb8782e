# A writer acknowledged into the place of a lost seal

**Found by** the outside test of the archive and of repairs.

**How it showed.** An owner was paused and replaced, and the store lost the seals of its log. It woke, stored its next slot and acknowledged it. No query showed those lines, and `fsck` passed.

**Cause.** The seal was the only thing that a writer met between a pause and its next acknowledgment.

**Fix** (`log/fence.rs`). A sealer also writes `sealed/LOG`. Each attempt to PUT a slot goes with a GET of that mark, and the slot is acknowledged only if it was absent. So a record that is sent after a pause is refused whatever the clock says.

**Tests.** `sim::fencing::a_writer_that_wakes_after_its_seals_were_lost_acknowledges_nothing` failed before, and pauses the writer with and without its clock. The model `lost_seals` needs each of its four safeguards.

**Cost.** One GET for each slot, which is $5 a month beside a busy log's $65, and one PUT for each seal. A slot waits for the slower of two requests.
A node of 0.5.0 neither writes nor reads the mark, so during an upgrade only the seal protects.

## What is left

Both the seals and the mark can be lost. Or one PUT can be on its way from before the takeover until after the loss, while its GET has been answered already. A writer therefore looks again after a PUT that took over a second,
which fails only if its clock stood still during that very upload.

No protocol that creates a slot in one round trip can close that. Let every other request of the round be answered first, and the PUT after the takeover and the loss: the writer then sees just what a sound one does.

| Option | Verdict |
| --- | --- |
| Look only if the last slot is over a second old | Built first. It trusted the clock for every pause, and failed the test with a frozen one |
| Look after every PUT | It needs no clock at all, but adds up to 200 ms to an acknowledgment whose p99 is 461 of the 500 allowed |
| Ask the standby after every PUT | Old epochs and single nodes have none, and a standby can be paused together with its owner |
| Swap each slot over a placeholder, whose loss would fail the PUT | It doubles the PUTs |
