# The manual's upgrade on Kubernetes started one new pod

**Found by.** An outside test of 0.6.0, on a real control plane.

**How it showed.** After the image was changed and all 12 pods were deleted, 11 came back with the old image, which cannot serve an upgraded bucket.

**Cause.** The Deployment rolls one pod at a time, so the old ReplicaSet still wants the others.

**Fix.** The manual scales the Deployment to zero and back.

**Test.** The outside script runs the manual's own commands, and now gets 12 new pods. The project has no test of it.

**Cost.** None.
