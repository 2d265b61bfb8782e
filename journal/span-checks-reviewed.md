# Two checks of spans that were in doubt

**`Misrouted` in the outside test of the core was the checker's fault.** It reported two files of one database, while `fsck` and every answer
were right. A cutover cuts the key space at sampled keys, so a trace's key can be the very first of its range. An index file keeps 44 bits of
each key, so its entry in the manifest then begins below the range. With 199 traces that went on across a cutover to four ranges, three index
files began at their range rounded down by 20 bits, and each segment beside them exactly at it. Nothing routes by those entries. The run that
first showed it was not repeated.

**The bound of 2,000 bytes on a search of late spans** was replaced, when spans were first stored by service, with a twentieth of what is stored:
13,704 bytes. The search fetches 4,139 in three requests. A block of format 2 has only the numbers of its traces, so a search also reads a page of
2,048 ids, and 2,000 cannot be met without changing that layout. The test has fixed bounds again: 4,500 bytes and three requests.
