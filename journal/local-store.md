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
