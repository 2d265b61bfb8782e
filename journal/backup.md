# A backup is a cluster at rest

**Problem.** A copy of the prefix was consistent only while no node ran.

| Option | Verdict |
| --- | --- |
| Pin files in the map, and copy logs too | Exact to the last acknowledgment. But a backup that dies holds back every deletion, and the logs are the most delicate part. Not built. |
| Ask owners to flush first | Gains one flush interval, on a backup that is usually hours old when it is needed. It would need a running cluster and its credentials. Not built. |
| **Copy each manifest's files, and write it without its logs** | Chosen. It only reads the source. If a file has gone meanwhile, the newer manifest is taken. |

The target gets a map in which all databases are dormant. So there is no backup format: `fsck` checks it, and a restore is the same copy in the other direction.

The map is read after the manifests, so that it has their tokens and a horizon past their records. Its policy is from before them, so that it calls no file purged that is not.

A restore of a running demo gave the same 9,001 series, 3,001 lines and rule group. Not tested: a file that vanishes during a run. Not measured: its speed.

An outside check killed runs, and found a target with no spare map: the old spare was deleted before the new one was written. Now the spare is replaced first, and the map after it.
The simulation kills a first and a second run after each write, and checks the target each time.
