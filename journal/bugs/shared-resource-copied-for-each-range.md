# One request of spans took its gateway past `--memory`

**Found by** the outside test of limits and bad input. With 64 ranges, 24 MiB of spans with resources of 4 MiB took a node of 1 GiB to 1,279 MiB, and got a 503 that never passed.

**Cause.** Each range's part has its own copy of its spans' resources and scopes, and all parts are encoded at once. The request paid for one copy.
A stream's or a series' labels are copied in the same way, for each epoch that its records fall in.

**Fix.** The gateway tells the batch of each part that it encodes, in any signal. What the parts take past the one copy, as compressed, is charged to the request, which gets 413 past 45% of `--memory`, or 503 while other requests have the memory.
An estimate from the request alone was not used: it would refuse requests that fit, since only the gateway knows the ranges.

**Test.** `spans_whose_resources_would_fill_the_memory_once_copied_to_each_range_get_413`, which got only 503 before.

**Cost.** A request whose parts take over 45% of the memory is refused even on an idle node that might have held them. One whose parts fit the gateway but not the writers' memory for unflushed data [gets 413 after 10 minutes](parts-never-fit-the-writers.md).
