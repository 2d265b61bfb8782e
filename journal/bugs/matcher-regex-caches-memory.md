# Regular expressions took memory that nothing counted

**Found by.** The outside test of limits and rights. The large Unicode pattern was a lead from reading the code.

**How it showed.** A query of 60 KB with 2,000 matchers like `a!~".*a..................x7"` took a node past 2 GiB. In a test, 60 such
matchers took 182 MiB, and one pattern of 40,000 `\pL` took 282 MiB before it was refused as too large.

**Cause.** The `regex` crate keeps up to a few MiB of automaton for each pattern and each thread that has used it. Only patterns that are large
when compiled were counted. And its limit on size applies only after each Unicode class has been spelled out.

**Fix.** `re2::Regex` uses `regex-automata`, which lets the caller own that memory. Each thread keeps 8 MiB of it for all patterns, in all three
query languages. Compiled patterns are shared through one cache of 32 MiB. `re2::Tally` holds a request's limits: 1,024 patterns in PromQL and TraceQL,
and 256 Unicode classes or wide ranges. A pattern whose groups times its size would make a search's tables huge is refused.

A count alone would not have done: LogQL's 256 patterns on 32 threads could still hold gigabytes. A smaller automaton for each would have slowed
every large pattern.

**Test.** `crates/core/tests/regex_memory.rs` gave the two figures above without the fix, and now needs under 32 MiB for each.
`limits_refuse_what_is_past_them_and_nothing_short_of_them` has the new limits.

**Cost.** Each search looks its memory up in a small map. Patterns that together want over 8 MiB on a thread build their automata again.
Not timed. Queries past the new limits get 400. The cache and the threads' memory are bounded, but charged to no query.
