# Patterns in alerts' templates had no limit

**Found by.** The outside test of limits and rights.

**How it showed.** An annotation of 36 KiB that calls `count` with 1,200 patterns like `\pL{30}` took a node to 1.8 GiB, and again after each restart.

**Cause.** A parsed template kept each constant pattern, compiled, and every rule kept its parsed templates.

**Fix.** No template owns a pattern. It asks the [bounded cache](matcher-regex-caches-memory.md) when it runs, within its
[second of CPU](template-loop-blocks-all-queries.md). Past that, the annotation says so, and the alert is still sent. A limit on the count
would have needed one for each template, group and tenant, and would have stopped rules that are already stored.

Parsed templates are themselves many times their length. So a rule keeps only the text, and an evaluation that has alerts parses it, charged to its query.
It gives way before each expansion.

**Test.** `a_template_of_many_large_patterns_fails_alone`. It was not run without the fix; the outside script is what showed the fault.

**Cost.** A parse of each template for each evaluation that has alerts. A template over 1 MiB is refused, also one that is already stored.
