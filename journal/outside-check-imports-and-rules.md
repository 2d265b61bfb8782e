# An outside check of imports, rules, rights and HA pairs

A tester that had written none of the code ran separate processes on loopback, with a development build of f46f5b6f, on three cores of a busy machine.

## Promises

| Part | The docs promise |
| --- | --- |
| [Imports](../docs/migrating.md) | Totals are exact, or an error names what is left out. An import may be killed, repeated or run beside others. Only lines and deltas of the fenced times are refused, and the fence lasts. |
| [Recording rules](../docs/recording-rules.md) | Late records revise a sample, also of a running total or a former rule. A deletion freezes just its readers, and names them. |
| [Alerts](../docs/rules.md) | Those on recorded series fire while writes fail. An outage resolves none. A rule that is behind says so. |
| [Rights](../docs/configuration.md) | Each holds only for its tenants. A confined read gets 400. Ordinary clients work. |
| [HA pairs](../docs/ha-pairs.md) | A switch is no reset and a change of labels shows one series, with clocks up to 200 s apart. |

## What it found

| Finding | In a3b33d0d |
| --- | --- |
| [A deletion erased what a former rule had recorded](bugs/deletion-erases-former-rules-samples.md) | Yes |
| [It also erased some samples of a rule with a subquery](bugs/deletion-erases-former-rules-samples.md#subqueries) | Not run |
| [Grafana's queries by trace id got 400](bugs/tempo-options-are-ignored.md) | No |

Two messages of imports mislead, and were left:

- If the target's relabelling gives two metrics one name, an import takes the deltas of one for lookalikes of the other's, and says that the source lacks them. It exits with an error, so no total is wrong in silence. With `--distinct-deltas`, all three such tenants were exact.
- A delta in the 2 s beyond a fence's ends is refused with "has copied the times", though those were not copied. Importing it takes a wider `--start` or `--end`.

## Runs

| Run | Counts | Verdict |
| --- | --- | --- |
| Random imports into three nodes, 4 seeds: sums, both kinds of histogram, twins of lines, six kinds of relabelling, late and resending senders, and kills, pauses, cuts and cutovers in the target | 36 tenants. 397 imports, of which 124 were killed. 6,297 lines, 2,772 late requests and 1,990 live records | Held. 33 tenants were exact, and 3 lacked the lookalikes above, with an error. No live record was refused or lost. |
| Directed imports: there and back, a chain, side by side, into itself, after deletions, under limits, 13,000 lines of one time, 5,000 deltas of one millisecond, and the fence's edges, also after new limits and a kill | 17 cases | Held |
| Totals, chains and former rules, with a sender 142 s late, under 12 faults and edits | 662 checks | Held after 150 s of quiet. After 60 s, 6 checks still failed, among them of a rule that reads a total, which the docs allow. |
| The same, first attempt | | No verdict: the script resent a deleted sample for ever. |
| Deletions against 31 rules of many shapes, with a late record and a restart | 4 runs | All readers were named, and all other rules revised. One run **showed the first finding**. |
| A deletion against one rule, with a3b33d0d beside it | 17 runs | The first 11 missed the trigger. Then both versions showed it after an edit and after the group's deletion, and neither did for a current rule. |
| Deletions of one millisecond against 7 expressions, in the rules' simulated cluster, after the first fix | 112 cases | 30 of the 32 with a subquery and no `@` **lost samples**. The other 80 held. |
| Every PUT fails for 75 s | 19 alerts, on totals, chains, LogQL and another tenant | Held. All 8 that should fire did so 23 to 28 s in, 10 never fired, and one never resolved. Health said how far each was behind. |
| The same, with a node killed 8 s in | 19 alerts | None fired wrongly or resolved. The 8 fired only 6 to 17 s after the outage, and the list of rules was not served in it. The likely cause, not traced, is that no database can be taken over without a PUT. |
| One tenant's admin, confined reads, the project's commands and `logcli` | 420 reads, 5 changes, 135 confined requests, 17 commands | Held |
| The sources of Grafana's Tempo plugin and Traces Drilldown against the new refusals | | **The third finding**, confirmed with one request. Drilldown's two hints are among those accepted. |
| 240 pairs with skews of 0 and ±90 s, crash loops and changes of labels, against Prometheus 2.42 with all scrapes | 156,960 points; 16 queries of `prometheus_replica` | Held. Counts of series and the 16 were equal. Rates, increases and resets were checked only against bounds. |
| Aggregations of several metrics and of relabelled series, on two epochs | 500 queries | All as in a3b33d0d, and the same with 1.5 MB of memory, which refused 60. Prometheus 2.42 gave the same for 378, refused 108 more, and differed in 14. The six that were read use `rate`, `increase` or a dropped name, and were not checked against Prometheus 3. |

## Not tried

A real Grafana, Loki, Tempo, Alertmanager, Prometheus 3 or OpenTelemetry SDK. Prometheus as a sender or as an import's source. Imports of spans, or up to the present. Faults in an import's source.
Rules that are hours old, and so retired. Live HA pairs under faults. gRPC and TLS. The fix for subqueries was tested only in the simulated cluster. The other two also passed on a real node at 3a74b32d.
