# The outside check of damage, after 0.5.0

The checker had two bugs: it cut a file's name at its dot, and counted refused OTLP points as exemplars. With those mended, the three runs that had stalled or been misjudged all end, and **all three fail.**
None has a lost, doubled or phantom record. They ran on a development build from before replays were admitted by memory, and the two of `loss` shared three busy cores.

| Run | Verdict |
| --- | --- |
| `loss`, seed 8119 | `accept-loss` ran three times. One request was `Stuck`, with 503 for busy cores |
| `loss`, seed 7113 | After two slots were damaged, 87 `Stuck`, and a node with 1,251 MiB of 1 GiB. No query named the slots. Not traced |
| `damage`, seed 7112 | Six violations. Slot 128 and its log's note were cut short, but queries and `fsck` named slot 140. Not traced |

## Again, on a release build

Each run had four cores of a busy machine. None has a lost, doubled or phantom record.

| Run | Verdict |
| --- | --- |
| `loss`, seed 8119 | Every promise held |
| `loss`, seed 7113 | The checker first stopped at a new wording of `accept-loss`. Then no stall came back, and nodes peaked at 290 MiB. One `Stuck`: a log of 100 damaged slots took 64 commands and over seven minutes to give up, after which `fsck` passed |
| `damage`, seed 7112 | Three violations. Two were [a wrong message](bugs/error-names-slot-that-never-was.md). In the third, new traces could not be read until the log was restored |

In 7113 the checker ran those commands within the 160 s that it allows for a cure, and then reported queries from before them. It now runs them first. That each lost slot takes a command of about 4 s is still so.

The third violation of 7112 is [a known issue](bugs/lost-span-file-blocks-new-traces.md): a log whose note is damaged may have lost a slot with a span of any trace. The checker excuses that only where the error names a slot that it damaged, and was left so.

## An owner that gives no proof

[That planted fault had been missed](outside-check-last.md), since under load a replaced owner meets its seal within a tick. The scenario `unaware-owners` hangs its PUTs, holds the map, and cuts it from the other nodes.
In 100 s the plant gave 36 `Stale` and 47 `WrongTotal`, and the same run without it held.

## The simulation at the product's tick

It still ticks at 275 ms. At 200 ms, 500 seeds of the promises and about 340 of 380 tests pass, and 36 were not run to their end. `a_read_begun_after_a_cut_…` fails with seed 307253.
By its log, a member that is cut from the store seems well while the store fails for all, is cordoned again for twice as long, and so is not ready 30 s after the faults.

## Damage, after its mends

On a development build and three busy cores, `damage` with seed 7112 played one round, and **failed** with one violation: [new traces could not be read](bugs/lost-span-file-blocks-new-traces.md) while a log's note was damaged.
In `loss` with seed 7113, every promise held.

With the places of seals on record, seed 7112 **failed** with the same one violation. Two minutes of `promotions`, with seed 1 and a flush every 60 s, held.
