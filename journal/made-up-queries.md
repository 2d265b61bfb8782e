# Indexes are tested with made-up names, patterns and escapes

**Problem.** Three answers changed at a flush or with a prefilter: [a number in a label's name](bugs/label-filter-misses-flushed-lines.md), [an anchor after a match](bugs/regexp-count-changes-at-flush.md) and
[a signed escape](bugs/plus-escape-hides-line.md). Several random tests already compared each shortcut with the plain path. They drew lines at random, but took names and stages from lists, and each bug lay outside those lists.

**Decision.** One generator (`crates/logql/tests/api/grammar.rs`) makes the shapes of lines, the names of labels and the escapes from a seed. It makes each filter, pattern and expression from a piece of a line, and each label filter
from a label that the stages before it really gave. Three tests compare four layouts with a pipeline that storage cannot see into.

## What it took to see all three fail

| Generator | Queries | Name | Escape | Anchor |
| --- | --- | --- | --- | --- |
| Every kind of variable in every seed, and a random class for each run of a line | 9,000 | 10 | 5, by their layout | 0 |
| At most four kinds a seed, and half of the expressions with exact lengths | 4,000 | 6 | 1 | 0 |
| The same, with seeds whose only variable is one digit, and a test of parsers alone | 1,600 and 6,400 parsers | 4 | 1 | At seed 17 |

The wrong guess was that more variety finds more. The anchor's bug needs a whole line of one-character variables, and a generator with twenty kinds almost never makes one. A seed that uses few kinds does.

## After the fixes

1,600 seeds passed: 80,000 queries in four layouts, 320,000 parsers and 38,400 deletions, in 10 minutes on five cores. They found no further bug. CI runs 64.
