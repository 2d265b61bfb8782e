# Kubernetes's tokens got 503 in a cluster with its default rights

**Found by** an outside test.

**How it showed.** The API server gives its discovery document and keys only to service accounts. A node sends no token for them, so every agent got 503.

**Cause.** The manual lacked a step that `deploy/check.sh` has: opening those two paths to all callers.

**Fix.** The manual has that step. Sending the pod's own token was weighed. It would go to whatever issuer the file names, so it needs a new setting, and the keys are public by design.

**Test.** `deploy/check.sh` takes that step against a real API server. No code changed, so a cluster without the step still gives 503.

**Cost.** None.
