# Log text is stored as templates and typed variables

**Problem.** At Larkspur's rate a byte a line costs $15 a month, and a microsecond a line $6. On 6.7M generated lines of 244
bytes, Loki with gzip stored 53.4 bytes a line. VictoriaLogs had 103 on disk 15 s after the last write, merges perhaps
unfinished. General compressors spend about 5 bits on a hex digit that holds 4, and pay again for a timestamp that the entry
already has.

All times here are CPU time on a machine whose other load was 1 to 3 times its cores. That inflates them,
so compare them only within a table.

## Layouts

`experiments/log-storage`, `layout`: times and lines of 20 services in five formats, without filters.

| Bytes a line, by rows in a block | 256 | 1,024 | 4,096 | 16,384 | ns a line at 4,096 |
| --- | --- | --- | --- | --- | --- |
| Parquet, zstd 3 | 49.4 | 44.8 | 44.2 | 44.0 | 630 |
| Parquet, zstd 9 | 45.0 | 39.8 | 38.9 | 39.0 | 2,900 |
| whole lines, zstd 1 | 45.2 | 41.5 | 40.9 | 40.9 | 390 |
| whole lines, zstd 9 | 41.1 | 37.9 | 36.4 | 37.0 | 2,200 |
| templates | 32.2 | 24.6 | 21.7 | 20.6 | 1,000, filters included |

The target was 40 with indexes and filters, which no layout of whole lines meets. Templates save 19 bytes ($285) for 0.6 µs
($4), so Parquet lost, and with it reading the bucket with other tools.

## Real logs

`crates/columns/examples/text.rs`, on Loghub's 16 samples of 2,000 lines (github.com/logpai/loghub) and the samples that Loki
tests its pattern detection with. These blocks are a quarter of the usual size or less, and have no entry times to predict from,
both of which count against templates.

| Bytes a line | raw | zstd 3 | templates | filters |
| --- | --- | --- | --- | --- |
| HDFS | 144 | 27.0 | 15.4 | 0.1 |
| OpenStack | 298 | 25.6 | 13.9 | 1.0 |
| OpenSSH | 113 | 8.3 | 3.0 | 0.2 |
| Mac, Loghub's least gain | 160 | 22.6 | 15.9 | 0.2 |
| Loki's distributor, logfmt, 5,000 lines | 157 | 20.2 | 10.8 | 0.7 |
| Kubernetes, 1,000 lines | 202 | 11.4 | 8.6 | 0.9 |
| journald, 1,000 lines | 258 | 30.3 | 25.8 | 3.4 |
| Calico, 1,000 lines | 176 | 13.6 | 10.4 | 3.7 |
| a `dpkg.log` | 69 | 6.1 | 7.0 | 0.4 |

Templates lose where variables repeat together, as a package and its version do: zstd pays once for the pair, and each column
pays for its half. Random words and random base64 come out level with zstd.

So a block of 64 KiB or more is also tried whole, under zstd 7, if a 64 KiB sample at level 1 comes within 1/0.6 of the templates.
Over 27 real samples (those above, Loki's others and apt's `term.log`) only two change: `dpkg.log` from 7.0 to 5.7, and
`term.log` from 9.8 to 7.4 (zstd 3: 8.3). Without filters, none is now larger than zstd 3, and the geometric mean is 0.58 of it.

Two guesses about those samples were wrong. The mean ratio to zstd 3, before that change, was 0.591:

| Change | Ratio |
| --- | --- |
| fixed text at zstd 7, 12 and 16, however much there is | 0.589, 0.588, 0.584 (twice the CPU) |
| never cutting fields, always cutting them | 0.589, 0.596 |

Fixed text is 0.1 to 8 bytes a line there, and variables are mostly the largest part. What is left is to predict a variable
from the one before it, which would make columns depend on each other when rows are skipped.

## What changed on the way

- **Columns by the word before, not by template.** Chosen on paper: a JSON service has hundreds of templates, and a column for
  each would leave too few values to model.
- **Word-valued fields were a wrong guess.** The first version left all words in fixed text, expecting zstd to handle the
  combinations. JSON with seven such fields and a trace id took 28.2 bytes, where its entropy is about 19.5. Cutting new pieces
  after `=` and `:` gave 20.0 when done from the start, but cost small real samples up to 0.7. Starting once a block has 16 KiB of
  pieces gives 20.6.
- **Metadata is part of the text**, behind bytes that UTF-8 lacks. A trace id in both the line and the metadata is stored once, a
  label filter is a substring search, and a level is read from the templates with no variable decoded.
- **Pcodec's own search was too slow** for columns of 4,096 (`integers`), and found no dictionary:

| Bits, ns a value | Pcodec's search | byte planes and zstd | own choice, then Pcodec |
| --- | --- | --- | --- |
| status codes | 0.67, 12 | 1.55, 11 | 0.68, 14 |
| durations | 15.7, 83 | 16.0, 11 | 15.8, 21 |
| 500 addresses | 26.7, 69 | 30.1, 14 | 12.3, 40 |
| times in microseconds | 15.0, 100 | 22.6, 13 | 15.0, 26 |

**Left.** Putting a line back together takes 150 to 400 ns, so a search that templates cannot narrow, such as `status=503`, is
no faster than a scan. Testing numbers in their columns would fix that.
