# Records are lost in a takeover from two older manifests (open)

**Found by** the simulation of random damage, with seed 104. Seeds 0 to 103 pass, and later ones were not run. It fails alike with and without [the recorded places of seals](slot-in-lost-seals-place.md), and has not been shown on real nodes.

**How it shows.** A database's manifest and its backup are both rolled back by 7 s, and a slot of another writer's log is lost. The owner gives the database up 0.2 s later, and its standby opens it with no gap and no error.
Three acknowledged records are missing from the last answers, after the slot has been restored.

**Cause.** Not traced. One guess is that the standby accepts the older manifest because its map is behind, while the log has been trimmed for the newer one.

**Fix.** None was tried, for lack of time.

**Test.** `sim::vandal::known_issue_so_it_is_if_a_standby_takes_over_from_two_older_manifests` is expected to fail. It rests on that seed's draws.
