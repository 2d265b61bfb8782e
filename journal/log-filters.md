# Filters for substrings, not for tokens

**Problem.** `|= "4bf92f3577b34da6"` matches inside a longer token, so a filter of whole tokens would miss lines. A search of
all streams must still read under 5% of the stored bytes, and every byte of filter is a byte on the bill.

**Words** were easy. Templates hold each word once, so a filter of their 4-byte windows costs about 0.1 byte a line in a full
block. An absent word reads 0.7% of the bytes, most of it the index.

**Ids** are random, so every key is paid for in every line. `experiments/log-storage`, `id_filters`, on ids of 32 digits:

| Keys | Bytes an id | Blocks read for 16 absent digits |
| --- | --- | --- |
| the first 12 digits, and the block's longest id | 1.24 | 100% |
| 8 digits every 9; the search tries 9 alignments | 2.47 | 3.4% |
| minimizers: of every 16 digits, the 7 that hash least | 4.75 | 0.45% |
| every 16 digits | 20.0 | 0.38% |

The first was built first. It is exact for a needle as long as the block's longest id, which covers trace ids, and that seemed
enough. It was not: a span or request id has 16 digits and shares its block with trace ids, inside which it might lie. Such a
search read 95.5% of Larkspur's bytes.

The second needs every lane, about 3% of the bytes by arithmetic, on top of its false matches. So minimizers won: one key, in
one of four lanes. Larkspur went from 22.7 to 23.6 bytes a line ($14 a month), and the search from 95.5% to 3.0%. Logs with a
fresh trace id in every line pay 3.5 bytes. Runs over 40 bytes get a key for every 32 bytes instead, or a base64 payload would
grow by a quarter.

Xor filters are used below 20,000 keys. Binary fuse filters are smaller only for large sets, and a lane has a few thousand.

Inside an admitted block, the same reasoning goes on: a needle's words are looked up in the templates, and its id in the id
columns, so only rows that may match are put together. Counting the lines with `failed` takes about 13 ns a line.

**Not pruned**, though always answered exactly: a bare number; fewer than 16 bytes of a hex id in a block with longer ids; fewer
than 32 in a block with a run of over 40; and words, in a block with so many random tokens that its word filter was left out.
