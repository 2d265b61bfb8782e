# The collector deleted the only trace of a lost log

**Found by** a second reading of the collector, after it had learnt to go on past an unreadable manifest. No release had the bug.

**How it showed.** In the simulation, a dead writer's slots were lost, and GETs of its database's manifest failed for ten minutes. The log's note under `ends/` was deleted meanwhile, so nothing showed that it had had records.

**Cause.** An unreadable manifest kept only the logs whose footers named its database. Lost slots have no footers.

**Fix.** While any manifest is unreadable, a log that has lost slots stays too.

**Tests.** `sim::gaps::a_lost_log_is_not_collected_while_a_manifest_cannot_be_read` fails without it. The new model `collector` takes a round request by request, and needs each of five safeguards. It leaves out manifests that are rolled back.

**Cost.** None in a sound bucket.

**A lead, from reading.** A log with no record of the unreadable database still goes. If only part of it is deleted before that database opens, its owner may name a gap that has no records.
