"""An HA pair should show no more samples than there were scrapes.

The target dates its own samples, up to 14 s off. Some long steps pass for missed scrapes.
"""

import random

from lab import Lab, expect_failure
from senders import now_ms, series, value, write

SCRAPES = 120


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    end_ms = now_ms() // 60_000 * 60_000 - 120_000
    dice = random.Random(1)
    for replica, phase_ms in [("a", 1000), ("b", 15_000)]:
        due = range(end_ms - SCRAPES * 30_000 + phase_ms, end_ms, 30_000)
        samples = [(ms + dice.randrange(14_000), 1.0) for ms in due]
        write(node, [series({"__name__": "up", "__replica__": replica}, samples)])
    count = value(node, "count_over_time(up[1h])", end_ms)
    return count <= SCRAPES, f"an hour of {SCRAPES} scrapes has {count:.0f} samples"


expect_failure(trial)
