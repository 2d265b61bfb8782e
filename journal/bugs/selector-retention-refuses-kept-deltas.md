# A retention by selector had late deltas of kept series refused

**Found by** a review of the code, and shown on a real node.

**How it showed.** A tenant kept samples for an hour, and those of `env="prod"` for 20 days. Its deltas with that label, two hours late, were refused as `too_old`.

**Cause.** A claim matches no selector, so it fell to the short default.

**Fix, test and cost.** They are those of [the same fault in deletions](others-deletion-refuses-deltas.md). A tenant with a longer period for some series keeps all its claims for the cluster's retention, at about four bytes a delta.
