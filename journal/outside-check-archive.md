# An outside check of the archive, promotions, summaries and exports

**Problem.** Old epochs have left the map, standbys keep lines and spans packed, hot selectors stay decoded, and records can be exported.
The [last check](outside-check-followers.md) covers none of that. This one was written from the manual, by a model that wrote none of those mechanisms.

## The promises

The scripts are in `experiments/outside-check/`. Each runs real processes on loopback, as `python3 SCRIPT BINARY NEW_FOLDER FIRST_PORT`, and takes under ten minutes.

| Promise | Script |
| --- | --- |
| In an archived epoch, an acknowledged record shows once on every node, until it is deleted or expires. So it does after an upgrade, and in a backup | `late_records.py` |
| The archive changes no look-up. A lost volume is named, and a running node puts it back | `lost_volumes.py` |
| A promotion loses and doubles nothing, however resends are cut | `backlogs.py` |
| A hot selector changes no answer | `hot_selectors.py` |
| Nor does a summary, a template or an encoding | `against_model.py` |
| A twin at a batch's edge is counted or named | `edge_twins.py` |
| An import that is run again, and an export, have each record once, and nothing deleted or of another tenant | `moving.py` |
| Remote read and federation obey the credentials as they now stand | `rights.py` |

The first and third keep every request and reply with its times, and `judge.py` checks that history. Their faults are kills of one, some or all nodes, pauses, SIGTERM and scalings.
The first also has a store that fails or writes late, and lost filters. It strikes just after an object of the archive is stored, if one is within 5 s.

## Results

On development builds from `7bbc1bbb` to `39813a86`:

| Script | Runs | Size | Broken |
| --- | --- | --- | --- |
| `late_records.py` | 2. One began on `df938de`, which was killed under load | 4,107 acknowledged writes, 14,182 answers, 28 faults, 23 deletions, 124 epochs woken | Nothing |
| `lost_volumes.py` | 2 | 142 look-ups, before and after | The first find |
| `backlogs.py` | 3. One had zones and `--cross-zone-via-bucket` added, which carried 145 MB | 17,036 acknowledged batches of 300, 17,172 answers, 36 faults and scalings | Nothing |
| `hot_selectors.py` | 1 | 12,112 answers, 12 faults and scalings | Nothing |
| `against_model.py` | 4 | 3,200 answers, about 123,000 lines and as many spans in each run | Nothing |
| `edge_twins.py` | 1 | 1,500 logs in five requests each | The last find |
| `moving.py` | 15 cases | NaN, stale markers, histograms, pairs, odd text, 180 MB of long lines, a trace of 120,000 spans | Three finds. All cases hold with their fixes |
| `rights.py` | 1 | Five changes of the file | Nothing |

`treering-faults --scenario promotions` also held on `8812911d`, with seed 77 and 11 faults. `lost_volumes.py` raised one false alarm, over the bytes that a reply said it had read.

**Not checked:** any timing, since the machine was overloaded; wrong clocks and cut links; a map that is rolled back beside an archive; spans' counts by the hour and span metrics;
an import or export that is killed, rather than run in pieces; a certificate's reload.

## Finds

| Find | Cure |
| --- | --- |
| If both copies of a volume were lost, no node could start, and the running ones did not store it again for up to an hour. Had they stopped meanwhile, the whole cluster could not be opened | It is put back, which took 60 s on `8fbae3a6` |
| `/federate` spelled `温度` and `湿度` alike, and silently dropped one. Labels `a.b` and `a_b` on one series made the whole scrape invalid | Such names get Prometheus's `values` escaping. Using that for all would have spoiled OTLP's common dotted names |
| An export that began where the last had ended replaced that hour's file, and so lost its earlier rows | A part's name has its times, and its replacement spans both runs' |
| 1,500 lines of 120 kB stopped an import or export for good, since a page always had 5,000 | A page that fails is asked for at an eighth of the size |
| Once one request had found no memory for ten minutes, any tenant's large request could get a 413 at its first attempt. This was read in the code, and not run | The time is kept for each request |
| A request that joins earlier requests of one line each is not named as a repeat: 2 logs of 1,500 | It has the form of a resend, and the manual now says so |

None came from the random faults. All but the last came from reading the code for what it assumed.

## Would the checks have noticed?

`judge.py` doctors a history in five ways, and each was caught for the right reason. Faults were also planted in the binary.

| Planted | Caught |
| --- | --- |
| A hot selector ignores new series | At once |
| A pattern is tested on too little text, or long traces are sought with too high a bound | At once |
| Sets of ids rule every file out | Yes. A set is read only in a file of over 512 streams, so the script now has 600 |
| Totals of lines, or counts of spans, ignore resends | **Not at first.** Probably a quiet database merges a resend with its original. They were caught with `--quiet-after 1h`, resends amid the stream, and queries without exemplars. Only the last of the four runs had those |
| An epoch that is archived again keeps its cached results | **Not by the random faults,** whose readers ask again while it is awake. `lost_volumes.py` gained a step that catches it |
| Counts of spans ignore deletions | **No.** Deleted traces are also taken out of a search's keys, which may be a second guard. That was not shown |
| A promoted table answers before it is unpacked | **No,** but its callers unpack it too, so the plant may have changed nothing. `backlogs.py` is not shown to reach that moment |

## Tests that had changed

Every changed or deleted test was read again. These were not as strict as before:

| Test | Change |
| --- | --- |
| `tenants::a_limit_on_series_holds_for_three_writers…` | Beside a runaway, a limit of 20,000 now ends at 22,000. In return nothing is refused below it |
| `reads::new_files_are_read…` | It allows a GET for each read that is counted as slow, where it allowed none |
| `slow_nodes::nothing_moves_while_all_are_late…` | It checks that databases move within 22 s, and no longer that writes are then on time |
| `stop_slow_matchers` | Its bound of 200 ms became relative. The bound is back, with two series in place of four |

The argument that [a pair's skew cannot be decided](ha-by-window.md#a-label-change-under-a-skew-cannot-be-decided) is sound. It also shows that joining endings within a minute is wrong for some rightly dated input.
