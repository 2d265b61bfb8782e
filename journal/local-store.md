# The local store

**Problem.** Durability rests on conditional writes alone, so the test store's must be atomic, which those of `s3s-fs` are
not. It must also fail in the ways that matter to fencing, above all a write that takes effect after its sender saw it fail.
And it shares a machine with the cluster, so it must be cheap. No alternative below was built.

| Decision | Why | Instead of |
| --- | --- | --- |
| Write to a temporary file, then check the condition and rename under one of 1,024 key locks | The slow part is outside the lock. A reader opens the file under the same lock, so bytes and ETag always agree. | One lock, which would queue every PUT behind a large file's removal. |
| Faults sit in front of the S3 layer, and act on a fully received request | A request can then outlive its connection, which is all that a lost reply or a late write is. | Faults inside each operation, which cannot close a connection. |
| Aim faults by access key id | Nodes share an address on one machine, and the real client sends the id on every request. | A port or proxy for each node. |
| ETags hash the content up to 256 KiB, and the size and time above that | Small objects keep S3's hazard that equal bodies have equal ETags. A restart reads no large file. | A counter, which would hide that hazard; MD5, which costs CPU on every byte. |
| Plain files, never synced | A test can damage an object by name. The store's own power loss is not under test. | An embedded database. |

**Cost**, in CPU seconds on a busy 32-vCPU machine, with 2 MB objects and unsigned payloads:

| | On disk | `--memory` |
| --- | --- | --- |
| PUT 1 GB | 3.7 | 4.2 |
| GET 1 GB | 0.7 | 0.6 |
| 10,000 GETs of 1 kB | 0.9 | 1.3 |

The PUT figure looked like a fault of the store, and memory was expected to be much cheaper than disk. Both guesses were
wrong: nine tenths is system time, and `dd` took 4.8 s to write 1 GB on the same machine. Touching fresh memory is what
costs there, so the one extra copy of each body was left in.

## A profile like S3's

**Problem.** A uniform 20 to 200 ms has no tail, charges nothing for bytes, answers a 304 as slowly as a PUT and never throttles. A write waits for
the slowest of all writers' PUTs, so the tail decides its 99th percentile, and a design that polls with conditional GETs looks ten times slower than it is.

| Decision | Why | Instead of |
| --- | --- | --- |
| `s3` is a value of `--latency` | `store`, `dev` and `/_faults` all had that setting, so there is no new flag and no pair that conflicts | `--profile`, or a file of parameters. Rules in `/_faults` already add a worse tail or more throttling on top |
| The slow end of each published range: 63 and 85 ms for a GET, 100 and 195 for a PUT | A gate that holds here holds at the quick end | The middle. The slow end's GETs vary little, so hedged reads gain less here than at 26 and 85 ms |
| Log-normal times | Two percentiles fix the curve | A table of percentiles, which are not published |
| HEAD as GET, LIST and DELETE as PUT, and a 99th percentile of 20 ms for a 304 | **Assumed.** The published figures do not cover them | |
| Bodies are paced piece by piece | The nodes tell a slow transfer from a hung one by its progress | One delay of size / speed, which makes a file of 256 MB look hung for 2.8 s |
| Two meanings of "prefix": each folder (`s3`), or the whole bucket (`s3-cold`) | S3 partitions a bucket as load persists, so the truth lies between them | Only one, which would either never throttle or always do |
| A conditional read takes effect after half of a 304's time | Its answer decides its latency, so it must be known first | A look at the index before the request, which could disagree with the answer |
| A kind is a key with `*` for each part that has a digit | The store knows nothing of the layout, so a new kind of object shows by itself | A list of folders, kept in step by hand |
| What is stored is counted at each change | `/_stats` is polled each second, and its walk of the index held the lock that PUTs need | A walk, now slower for working out each key's kind |

[The manual](../docs/internals/devstore.md#a-store-like-s3) has the measurements. Percentiles come out 1 to 5 ms above the stated ones, from the timer's
millisecond and the client. The caps admitted 99.9% of what they allow. The most that was offered, 15,000 requests or 1 GB a second, took at most 1.2 cores
and added 3 ms at the 99th percentile, so the store's own limit was not reached. Only `--memory` was measured.
