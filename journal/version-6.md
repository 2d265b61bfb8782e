# Cluster version 6 is entered as version 5 was

**Problem.** The fixes after 0.6.0 change tasks' messages, the policy and the identity of some records. Messages are positional, so an old node would misread them, and an identity needs a time from which it applies.

**Decision.** The [upgrade at one point](one-upgrade-path.md) runs again, with no new step. Its model is unchanged, and the simulation runs it from version 5 too.

| What shuts out 0.6.0 | Why it needed a new value |
| --- | --- |
| The map and manifests have number 6 | Their layouts are the same. A manifest with the old number would keep its bytes and so its ETag, and a paused old owner could commit to it |
| The marker is in epoch 4294967294 | 0.6.0 skips its own, in 4294967295. It cannot read the new backup of the map either, so nothing else would stop it on an old map that was put back |
| Backups of the map are named `map-6-…` | An old coordinator deletes those that sort before its own |

The list of databases that were open at the upgrade is for backups by 0.5.0. A bucket that 0.6.0 has upgraded has it already, so it is left alone.

Rolling was not weighed again: the reasons against it stand.

## Fixtures

0.6.0 wrote them before any format changed. `format-5` has a bucket that was killed under load, and a backup with the same answers. `resends-0.6.0` has the records whose identity is in question, with the requests that wrote them:
observed times, levels, a fine clock on a whole second, merged deltas with text that is not ASCII, and an HA pair.

## Measured

`tests/upgrades.py` from 422a5d4d, once, with an unoptimised new build on five cores of a busy machine: all five trials were exact, and writes paused for 5.1 s.
