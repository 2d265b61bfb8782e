# A delta was lost beside colliding streams and a refused delta

**Found by** the outside test of samples.

**How it showed.** A batch had two streams that translate alike, a delta from a clock a day ahead, and three sound deltas. One of those was lost, another counted twice after a resend, and a colliding stream was stored.

**Cause.** Moves were numbered by claims, and colliding points have claims only in the pass that finds the collision. When the body was decoded again, a refusal fell on a colliding point, which hid the collision, so the misnumbered pass was stored.

**Fix.** Moves go by the point's place among all points of the request, on which every pass agrees.

**Test.** `a_delta_moves_rightly_beside_colliding_streams_and_a_refused_delta` failed before. **Cost.** None.
