"""A change of relabelling should double no sum.

Nothing ends a series under its former labels, so it shows under both for five minutes.
"""

import time

from lab import Lab, expect_failure
from senders import now_ms, series, value, write


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    labels = {"__name__": "queue", "build": "7"}
    write(node, [series(labels, [(now_ms(), 1)])])
    lab.set_limits(node, drop_labels=["build"])
    time.sleep(2)
    last = now_ms()
    write(node, [series(labels, [(last, 1)])])
    total = value(node, "sum(queue)", last)
    return total == 1, f"the sum of one gauge of 1 is {total}"


expect_failure(trial)
