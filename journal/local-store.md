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

[The next section](#the-profile-measured-from-outside) has the measurements. Percentiles come out 1 to 5 ms above the stated ones, from the timer's
millisecond and the client. The caps admitted 99.9% of what they allow. The most that was offered, 15,000 requests or 1 GB a second, took at most 1.2 cores
and added 3 ms at the 99th percentile, so the store's own limit was not reached. Only `--memory` was measured.

## The profile, measured from outside

`cargo run --release -p treering-devstore --example measure -- URL` measures a running store from outside.
This is what it found with `--memory --latency s3`, in a development build on four cores of an AMD EPYC machine, over 10 s each.

| Offered each second | Answered | Median | 99th percentile | Over 1 s |
| --- | --- | --- | --- | --- |
| 2,000 GETs of 1 kB | all | 64 ms | 87 ms | 11 of 20,000 |
| 2,000 GETs of an unchanged object | all | 11 ms | 23 ms | 27 of 20,000 |
| 2,000 PUTs of 1 kB | all | 101 ms | 199 ms | 17 of 20,000 |
| 2 GETs of 45 MB | all | 576 ms | 586 ms | none of 20 |
| 2 PUTs of 45 MB | all | 614 ms | 652 ms | none of 20 |
| 8,000 GETs in one folder | 60,457, of 60,500 allowed | 64 ms | 87 ms | 72 of 60,457 |
| 8,000 PUTs in one folder | 38,496, of 38,500 allowed | 101 ms | 196 ms | 29 of 38,496 |
| 15,000 GETs in 48 folders | all, on 1.2 cores | 65 ms | 88 ms | 163 of 150,000 |
| 1,000 GETs of 1 MB | all, on 0.6 cores | 75 ms | 99 ms | 8 of 10,000 |
| 500 PUTs of 1 MB | all, on 0.3 cores | 113 ms | 215 ms | 3 of 5,000 |

## What it serves and reports

The only bucket is `treering`. Any access key id works with the secret above: give each node its own, so that faults can be
aimed at it. The store answers PutObject (with `If-None-Match` and `If-Match`), GetObject (with ranges and ETag conditions),
HeadObject, HeadBucket, ListObjectsV2, DeleteObject and DeleteObjects. Payloads may be signed or unsigned. ETags are not MD5.
Equal small objects have equal ones, but a PUT with `x-amz-server-side-encryption` gets a new one, as under SSE-KMS. Nothing is encrypted.

`GET /_stats` gives the requests since the store started, failed ones included, and what it holds now. A bulk deletion is
one request. `not_modified` and `slow_down` count the answers 304 and 503 SlowDown.

```json
{"get": 812, "head": 0, "put": 96, "list": 2, "delete": 1, "not_modified": 0, "slow_down": 0,
 "bytes_stored": 5120, "objects": 40, "bytes_read": 9000, "bytes_written": 7000,
 "kinds": {"dev/map": {"get": 790, "put": 12, …}, "dev/writer/*/log/*": {"put": 80, …}, …}}
```

`kinds` has the same counts for each kind of object. A kind is a key in which every part with a digit is replaced by `*`. A listing
counts under its prefix, and a bulk deletion under its first key. `?key_contains=TEXT` limits the totals `objects` and `bytes_stored`
to matching keys.

The same reply says what the store itself costs. A histogram maps microseconds, rounded up to one digit and to at least 1,000, to
the number of requests since the start.

| Field | Meaning |
| --- | --- |
| `latency`, `latency_ms` | The latency in force, as `--latency` spells it, and its least and most, apart from rules. |
| `own_delay_micros` | A histogram of the time beyond the injected latency. The timer alone adds 1 to 2 ms. |
| `upload_micros` | A histogram of how long bodies took to arrive, beyond the profile's 90 MB/s. The injected latency starts after that. |
| `cpu_ms`, `memory_bytes`, `cores` | The process's CPU time and resident memory, and the cores that it may use. |
| `refused_when_full` | PUTs refused at `--memory-limit`. |

Bodies are kept in blocks of 32 KiB, which are reused and never given back. Up to 512 MiB of them are touched ahead of need,
because fresh memory is slow on virtual machines.
