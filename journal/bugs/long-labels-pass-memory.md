# A cutover of series with long labels passes the memory (open)

**Found by** the outside test of the fixes of memory. It is older than those fixes.

**How it showed.** A lone node of 256 MiB took 520,000 series, each with a label of 800 bytes. About 10 s after a new epoch opened, it held 700 MB, and every tenant's writes got 503. With short labels it stayed at 170 MiB.

**Likely cause.** To seed the new epoch in the series' order of arrival, `seeds::locate` keeps every decoded block of labels until the seeding ends, and counts none. This comes from reading the code.

**No fix was tried,** and no test shows it yet. It could seed block by block once the blocks pass a share of the memory.
