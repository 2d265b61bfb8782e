# A compaction wrote a dictionary that no reader took

**Found by** the outside test of the guards. One trace had 700 spans, each under a scope of 99,990 values. After a compaction, an
ordinary trace beside it failed with "cannot decode a count".

**Cause.** The writer looked at a dictionary's size only between traces, and measured a trace without its resources and scopes. One column
got 70 million entries, and readers took 2^26.

**Fix.** The writer takes a trace in pieces of 256 KiB, counting the layouts and origins that the dictionary lacks, and ends a dictionary
that has grown by 64 MiB. The growth is counted from the first piece: otherwise one span at the limits would end every dictionary, and its
origins would be written again for each piece. Readers take 2^29 entries, so files that were already written open. Such a file still takes
about 1 GiB to read, which is not counted against the query.

| The readers' other limits | The writer before | Now |
| --- | --- | --- |
| 1 GiB of a dictionary's strings, and 2^26 words in them | Counted slots, not bytes | Counts both |
| 1 GiB of names | Counted entries, and a span's name may have 8 MiB | 32 MiB a file, and past that readers scan |
| 1 GiB in a flushed or packed block | Did not count origins, and packed 512 spans of any size | About 32 MiB at most |
| 4 GiB in a file | Repeated a resource of 8 MiB for each 1,024 spans | A block goes on until its rows outweigh the resource |

These four were found by reading. The tests show the second and fourth as memory, short of the limits themselves.

**Tests.** `a_trace_whose_scopes_have_more_values_than_a_dictionary_may_stays_readable` (`traceql/tests/memory.rs`) failed with the same
message. Its first version failed only on memory, since its ordinary trace started later and fell into the next dictionary.
`a_column_of_seventy_million_entries_is_read` covers the old files, and failed too.

**Cost.** A dictionary ends at about a million slots, where it had eight.
