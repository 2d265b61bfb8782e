"""A write of new series should wait for one slot of the log.

The tenant's rules change labels, and a cutover came a minute ago. So the write first waits for
the earlier epoch's verdict, which takes a slot too.
"""

import time

from lab import Lab, expect_failure, gauge, point, store_metrics

WRITES = 10


def trial(lab: Lab) -> tuple[bool, str]:
    cutover = int(time.time()) - 60
    lab.init(1, [cutover])
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    store_metrics(node, gauge("old", [point(cutover - 10, pod="a")]))

    def slots() -> int:
        return len(list(lab.folder.glob("bucket/treering/c/writer/*/log/*")))

    def slots_for_new_series(at: int) -> int:
        before = slots()
        for n in range(WRITES):
            store_metrics(node, gauge(f"new_{at}_{n}", [point(at, pod="a")]))
        return slots() - before

    late, early = slots_for_new_series(cutover + 400), slots_for_new_series(cutover + 60)
    seen = f"{WRITES} writes took {early} slots, and {late} if dated over 5 minutes after it"
    return early < 1.5 * late, seen


expect_failure(trial)
