# Lines and spans cannot be a fifth smaller

**Problem.** They are 43 of Larkspur's 49 TB, or $1,000 a month, and the bill's target assumes that a fifth can go. A byte costs $15 a month for each line, and $24 for each span.

**The target is missed.** Lines became 3% smaller, and spans 2%. A fifth less would be about their entropy, with no index at all.

## Where the bytes were

The examples `log_stages` and `span_stages` now take one database's true share: a 48th of the keys of all 6,000 services, for about ten minutes. Counters were put into the encoders for one run each.
Lines were encoded 1.47 times on average, so their parts are means over all encodings. The entropy is worked out from the generator's rules, and is good to about a byte.

| Bytes a line | Stored | Entropy |
| --- | --- | --- |
| Random ids and UUIDs | 11.8 | 11.5 |
| Nanosecond times | 3.6 | 3.5 |
| Numbers and clocks in the text | 4.2 | 3.7 |
| Which template, and its text | 2.4, and less in final blocks | 0.7 |
| Filters of ids and words | 2.3 | |
| Seconds and levels | 0.3 | |
| **All, compacted, with indexes** | **23.93** | **19.4** |

| Bytes a span | Stored | Entropy |
| --- | --- | --- |
| Span id | 8.0 | 8.0 |
| Trace id | 1.05 | 1.05 |
| Nanosecond times | 5.55 | 5.2 |
| Attributes that are random ids | 1.9 | 1.8 |
| Other attributes | 5.6 | 3.8 |
| Tree, resources and traces' numbers | 0.9 | 0.5 |
| Dictionaries | 1.1 | |
| Indexes and counts | 1.5 | |
| **All** | **25.64** | **20.4** |

## What was built

| Change | Gain alone | Costs |
| --- | --- | --- |
| Integers in fixed bins under rANS. Pcodec spends about ten bytes on each bin, and a sort, which columns of a few thousand values do not repay. It is still tried where values cluster inside a bin | Text of Loghub's 16 samples: 0 to 12% smaller, 4.2% in all | A coder of our own |
| Ribbon filters of 7 bits for ids, in place of xor filters of 8 | About 7.5 bits a key for 10, by arithmetic | A search for a 16-digit id reads one block in 128 by mistake, for one in 256. A longer id now tests all its keys in the lane that it reads, so most meet far fewer |
| A double that is a short decimal is stored as its digits | Its column was 0.34 bytes a span | |
| Together | Lines 23.93 to 23.21. Spans 25.64 to 25.07. **$24 a month** | |

## Not built

| Idea | Worth a month | Why not |
| --- | --- | --- |
| Segments twice as large | $11 | Twice a merge's memory |
| One attribute predicted from another, as `thread.name` from `thread.id` | $9 | A search of one column would decode two |
| A URL as its difference from its shape's first | $10 | A search could no longer test a block's literals without its trees |
| Filters of 6 bits | $4 | A search would read more bytes in all |
| Encode settled blocks of 4,096 lines again at 16,384 | $16 | It takes $19 of CPU |
| Times in microseconds | $80 | It changes the records. A sender that does so gets the gain already |

**A wrong guess:** that the indexes and headers were a third of the bytes. They are a sixth.
