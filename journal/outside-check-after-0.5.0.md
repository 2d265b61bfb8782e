# The outside check of damage, after 0.5.0

The checker had two bugs: it cut a file's name at its dot, and counted refused OTLP points as exemplars. With those mended, the three runs that had stalled or been misjudged all end, and **all three fail.**
None has a lost, doubled or phantom record. They ran on a development build from before replays were admitted by memory, and the two of `loss` shared three busy cores.

| Run | Verdict |
| --- | --- |
| `loss`, seed 8119 | `accept-loss` ran three times. One request was `Stuck`, with 503 for busy cores |
| `loss`, seed 7113 | After two slots were damaged, 87 `Stuck`, and a node with 1,251 MiB of 1 GiB. No query named the slots. Not traced |
| `damage`, seed 7112 | Six violations. Slot 128 and its log's note were cut short, but queries and `fsck` named slot 140. Not traced |

## The simulation at the product's tick

It still ticks at 275 ms. At 200 ms, 500 seeds of the promises and about 340 of 380 tests pass, and 36 were not run to their end. `a_read_begun_after_a_cut_…` fails with seed 307253.
By its log, a member that is cut from the store seems well while the store fails for all, is cordoned again for twice as long, and so is not ready 30 s after the faults.
