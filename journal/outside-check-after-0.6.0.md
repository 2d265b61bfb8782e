# Six outside tests of 0.6.0 and its fixes

Each was made by a model that had the code, the promises and the known bugs, and that had written none of it. Each find repeated on unchanged binaries, and passed without its trigger. Each has a report in [bugs/](bugs).

| Of | Part | Finds | What held |
| --- | --- | --- | --- |
| 0.6.0 | Clients' records against every promise | 3, all in changes of the policy | 39,000 answers against exact models, through 550 deletions and 77 faults; a history of 16,877 records through 25 faults |
| 0.6.0 | Starved followers, replicas, seeds, histograms and zones | 4 | 66 cold audits; 28,800 answers through 117 faults |
| 0.6.0 | Repair, backups and MinIO | 9 | 5,977 records through 150 events; 48 lost files |
| The fixes | Kept results, pairs and indexes | 5, four of them regressions in pairs | 17,000 cached answers equal to uncached ones; 367,000 points of pairs |
| The fixes | Teams, rules, relabelling and access | 6, one a regression | 75,409 samples through 110 deletions; 678 resends through 16 loads of limits |
| The fixes | Takeovers, stops, copies, imports and the upgrade | 4, all in 0.6.0 too | 42 cold audits; 608 deletions through kills and three upgrades; 24 starts in the middle of a round |

## What it teaches

- **A guard finds only what its generator varies.** That of pairs never changed the scrape interval, and its oracle took the product's own choice of samples for the splice. Three regressions lay in that choice, and half an hour of reading found them.
- A relay that delivers held bytes after a cut hid a loss. Real cuts close connections.
- Most finds in 0.6.0 were at the edges of commands: Ctrl-C, SIGTERM, and a round that is cut off.

## Leads that nobody followed

- A DELETE that the store applies late, during a repair. `accept-loss` once waited 60 s on a paused owner and failed.
- A map that is cured from a stale spare may accept a backup's first manifest. `restore` skips all of a database's signals if one list's base is lost.
- A delta that is moved to an earlier millisecond may cross a deletion's edge. Gateways' receipts are not turned off for rules' writes.
- At 256 MiB, with 8 MiB of data, queries once got 503 for over 90 s.
- `/api/v1/labels` lists `prometheus_replica`, which queries hide.
- An opening that is short of memory ignores reserve writers, a read waits to its deadline on a starved follower, and a replay admits a quarter of what histograms decode to.
- `RUST_LOG=warn` silences the audit log. An empty credentials file is refused, so the last token stays valid.
- An import leaves out a sender's `ALERTS` that share a name with a rule of the target's. A gateway at a dead writer's address might be left the last flush.
- Exports and streamed remote reads may not warn of holes. Selectors were not tried on gRPC or remote write 2.0.
