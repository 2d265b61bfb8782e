# A deletion closes many large tails on a small node (open)

**Found by** the outside test of the fixes of queries.

**How it showed.** A node of 1 GiB had 16 tails over 30,000 recent lines of 8 kB. An unrelated deletion stalled them for 58 s, and closed 14 for lack of memory. 0.5.0 cannot open such tails at all.

**Cause.** [After a deletion](tail-skips-lines-after-a-deletion.md) all of a tenant's tails read their seconds again at once. A page shrinks only if it passes its own query's memory, and a failed poll keeps no progress.

**Not yet tried.** Shrinking on the node's refusal too, and ignoring deletions of other signals.
