# Tests that can be trusted

**Problem.** The whole check took 21 minutes, and three tests failed now and then. Each failure cost a whole run, so finished fixes were left out of a release.

## Where the time went

Each test's wall and CPU time was taken with `time`, 32 at once on 11 cores.

| Tests | Number | Wall, summed | CPU |
| --- | --- | --- | --- |
| Real processes | 146 | 2,550 s | 290 s |
| Runs under faults | 3 | 150 to 240 s each | 50 s for the one that was timed |
| The cluster and its simulation | 316 | 2,280 s | 810 s |
| All the rest | 858 | 1,760 s | 600 s |

So the tests are of two kinds. Those of real processes use a ninth of a core each, and the rest use a whole one. `cargo test` gave both one thread a core,
and ran one binary at a time, so cores idled through the first kind and through each binary's slowest test.

| Option | Tests take | |
| --- | --- | --- |
| nextest, 32 at once, in the order of names | 284 s | The runs under faults started late, and simulations took three times their CPU time |
| nextest, a group for each kind, the longest first | 237 s | Chosen. This is the time of the longest test, so more cores gain nothing |
| Shorter runs under faults, or running them after a merge | Not tried | It would check less |

The rest of `.ci/run` is 26 s to install, 7 s of warm lints, 7 s of doc tests, 28 s of further seeds and 81 s of known issues. Those stay in turn:
two of the known issues pin themselves to cores and measure time.

nextest hides what a passing test prints, so a skip would have been silent. `scripts/test` lists the skips from the JUnit report.

The whole run took 390 s on 11 cores. With five of them kept busy by other programs it took 582 s, of which 191 s were a cold Clippy. Neither passed: one lost a test's binary
to a clean-up of the disk, and the other found the fourth test below and a failing seed of the simulation. **Five passes in a row have not been shown.** The quick check took 106 s on three cores.

## The three tests

**`connections_that_stop_in_mid_request_…` was a fault of the node.** It failed once in 9 runs, three at a time on three cores: an ordinary write's connection was reset. Past its share of memory, a
node closes the connections that have been silent longest, and it dated a connection by when it *read* it. A node that is behind accepts thousands of a flood's connections, then
the sender's, and only then reads the flood's bytes, which had been in the kernel all along. The sender then looks the most silent. Now a connection's first 72 KiB date from
its accept. `a_newcomer_outlasts_a_flood_that_came_before_it_and_is_read_after_it` failed before that. The test then passed 36 of 36 runs, four at a time on three cores.

| Also weighed | Why not |
| --- | --- |
| Ask the kernel when bytes last arrived (`TCP_INFO`) | Linux only, and a system call for each connection at each eviction |
| Accept no faster than connections are read | A flood that sends nothing would then keep others out |
| Let the test resend | "Keeps nobody out" is what it is there to show |

**`after_a_trace_index_is_given_up_…` and `a_bucket_in_another_region_…` most likely shared a fault of `treering dev`.** It bound port 0 for its store, closed the socket, started
the store, and polled that port. Until the store had bound it, the kernel could give the port to anybody.

- If another `dev`'s store got it, the poll succeeded there and the node joined *the other cluster*. Writes worked, and no file ever appeared in its own folder. That is the first test's symptom: it gave up waiting for a compaction.
- If the second test's stand-in got it, the poll would use up the one connection that the stand-in takes. This half is by a reading.

With the kernel's range cut to 300 ports in a network namespace, and 12 started at once, 4 of 72 clusters of df938de became ready on another's store and one failed to start. With the port held, none of 72 did.
With the usual 28,000 ports it is far rarer, and the failed runs left no logs, so it is not proved that this is what struck them. Neither test was changed.

The first guess was that a stall makes a fifth file, by a second flush or a retried PUT, while the test waits for exactly four. It was wrong. There were four files after each of 225 runs with the node,
the store or both paused for up to 9 s, and after each of 12 with a PUT slowed, dropped or its reply lost. On their own the two tests passed 48 and 1,500 times.

**A fourth, `a_check_of_a_large_bucket_stays_within_the_memory`, was a fault of the test.** It failed once in 4 runs on three cores, at 308 MiB against 256. It stops a node of 4 GiB and takes all to be flushed,
but on a busy machine the node stopped first. The node of 256 MiB then replayed 76 MiB of log, and `fsck` replayed it again, which the manual allows on top of its share. The test now lets
a second large node flush what is left. It passed twice with the first node killed and 210 MiB unflushed. That a check holds a second copy of a database's log remains a limit.

## Ports

`free_ports` counted up from a base that depended on the pid modulo 64, and only looked whether a port was free. With a process for each test, that would collide all the time.

| Option | |
| --- | --- |
| Hold the UDP port of the same number | Chosen for `free_ports`. It is atomic and portable, needs no shared folder, lasts through a node's restart, and ends with the process |
| Hold the TCP port, bound with `SO_REUSEADDR` and not listening | Chosen where the kernel picks the port: `dev`'s store, the known issues and the benchmark's tests. Only Linux lets a server then bind it, and two holders of a *chosen* port would not exclude each other |
| Lock files | Checkouts with different temporary folders would not see each other's |
| Hand the listening socket to the child | Prometheus and MinIO cannot take one |

## How tests share a machine

With a warm build, `.ci/quick` takes 106 s on three cores of an AMD EPYC machine, and `.ci/run` 390 s on eleven.

The quick check leaves out the models, the runs under faults, the tests of memory, the longest random tests, and all tests
of real processes but those of writes. Of the simulation it runs 16 random seeds.

Each test runs in a process of its own. `.config/nextest.toml` puts it in one of two groups, and starts the longest first.

| Group | Tests | At once |
| --- | --- | --- |
| `waiting` | Those of real processes, which mostly wait for timers and the store | Up to 28 |
| `computing` | All others | One for each core |

Both together get four places for each core. `NEXTEST_TEST_THREADS` changes that. A test is stopped after 10 minutes.

## Building

The linker is already LLD, and there is no debug information. What remains is optimisation, in CPU seconds on a busy machine:

| | As it is | `lto = "off"` | `opt-level = 0` |
| --- | --- | --- | --- |
| The binary's crate, cold | 127 | 85 | 29 |
| The same, after a change of one line | 43 | 15 | 9 |
| The simulation's tests, cold | 166 | 119 | |
| 20 seeds of the simulation, twice | 9.2, 8.2 | 9.9, 10.4 | |

Only the one crate was built each way, so the tests would slow by more than this 17% if all were. `lto = "off"` cannot be set for one package, and was not adopted: its effect on the whole suite, and on the tests
that measure time, is not known. `CARGO_PROFILE_DEV_LTO=off` tries it, at the cost of one cold build.
