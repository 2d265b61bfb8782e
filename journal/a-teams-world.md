# A team's world is its own

**Problem.** In 0.6.0 a group's selectors confined its queries and nothing else. Teams load the same templates, so their rules have the same names and expressions, and everything that related two rules went by those.
An outside test showed eight ways in which one team could read, end, freeze or hold back another's rules. Five more showed selectors that stopped a node.

## Relations

Rules are related in two ways, and each now has one function.

| Question | Function | Used for |
| --- | --- | --- |
| May this rule read what that one gives? | `Rule::reads`, over a `Yield`: fixed labels and the group's selectors | An alert's inputs, stand-ins, order in a group, rewinds, the wait after an outage |
| May this rule go on from that one? | `Holder::may_inherit`: the same group, or selectors that lie within the heir's | Where a rule begins, whose series it ends, whose alerts it takes, how long a removed one waits |

A deletion is no rule, and is compared with `Rule::selection`.

**Separate tasks for each team's alerts** would have ended all sharing at once. But selectors do not divide a tenant: the platform sees all, and a person may be in two teams. Such rules can give the same alert, which needs one task. Not built.

**"The same group" was wrong at first.** Any team may use the name of a deleted group, which keeps its former rules. A holder therefore has the time at which its group was last revived.

**Inheritance alone was too strict for alerts.** When the platform hands a rule to a team, the old selectors do not lie within the new, and every firing alert would have resolved and begun anew.
But a team can read `ALERTS_FOR_STATE` of any alert with its labels. So it may take such an alert's times, and only the value and annotations stay hidden.

**Lists of values were not enough** to tell teams apart, since grants often give patterns such as `$1-.*`. An exact test needs the product of two automata, for each pair of teams.
`Matcher::excludes` compares the literal prefixes that `regex-syntax` extracts. Where it cannot tell, a rule waits as it did.

## The guard

Two teams load random files from one template, edit and delete them, and write on time and late. One also has series deleted, and in half of the seeds its queries take 20 s. The other's replies, listed alerts and series must be those of a run without it.

Its first form failed on all 24 seeds, but two runs of one team alone also differed on 3. A team races with itself: a late record against its own deletion, a revision against the alert that reads it, and an edit against the end of a removed rule's grace.
The watched team now stays clear of those, and an alert may differ by 3 s. With edits 7 s apart and 1 s of slack, 7 of 96 seeds still differed. Those that were traced had polls that fell just before or after the team's own next edit.
One difference was real: a rule that took over alerts stored no checkpoint, so they were listed only once some namesake stored one. A listing's `value` and `activeAt` are still that stale, and are not compared.

| Build | Seeds that fail, of 12 |
| --- | --- |
| 0.6.0 | 12 |
| Every rule may inherit | 12 |
| Deletions ignore selectors | 9 |
| Only successors ignore them | 5 |
| Reads ignore them | 1, so that has a test of its own |

Reading `Shared` for the guard's sake found four relations that the outside test had not: the time from which a new rule goes on, its last reading, the grace of a removed rule, and the time of the extra end that namesakes write.

## Selectors

| Option | Verdict |
| --- | --- |
| Compile once for each group, and keep that | One copy, but every node holds every group: 100,000 of up to 8 MiB. Not built. |
| Estimate a pattern's size from its syntax | A guess, and the compiler knows. Not built. |
| **Keep text, and compile for each query** | Chosen. Deletions are held in the same way, and the cache of patterns makes it a look-up. |

`Selectors::new` is the only constructor. It counts bytes as selectors come, then selectors, matchers and patterns, and only then compiles, one pattern at a time.
The limit of 8 MiB admits 256 selectors that each have a pattern such as `(cart|web)-.*-prod-[0-9]+`.

**Keeping text brought a stall of its own.** A comparison of rules tried the uncompiled patterns, and so went through the cache. One team stored 30 groups with 7 costly patterns each, all within the limits, which is six times what the cache holds.
They were compiled again for each alert of a namesake, on the threads that all rules share, and another team's rule was not evaluated again in the 35 s that were watched.
Trying plain matchers first would have spared other teams' alerts, but not the team's own, on the same threads. So rules are now compared by an *outline*, in which each pattern is replaced by its prefixes or left out. The other rule then kept its interval of 1 s.

With 300 requests at once, whose headers each compile to 7 MiB, a node with 1 GiB peaked at 431 MiB. It answered 32 and gave the rest 503, and no write took over 0.21 s.

**What stays.** The patterns in a rule's *expression* are still compiled on those threads, and are not charged. On 0.6.0, 30 rules with 64 costly patterns each took a node past its 1 GiB, stopped another team's rule, and left `/api/v1/rules` unanswered.
Finding what an expression reads would have to parse it uncompiled, in both languages. [They have since been charged](bugs/patterns-of-rules-are-not-charged.md).
