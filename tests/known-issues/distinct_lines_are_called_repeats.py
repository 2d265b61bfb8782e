"""A line that was sent once should not be called a repeat.

The notice knows a line by its time and 32 bits of a hash. All the lines are stored.
"""

import time

from lab import Lab, expect_failure, until_ok
from senders import streams

LINES = 300_000


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    nanos = time.time_ns() | 1
    notices = 0
    for first in range(0, LINES, 10_000):
        lines = (({"app": "job"}, nanos, f"row {n}") for n in range(first, first + 10_000))
        notices += "repeat" in until_ok(node, "/loki/api/v1/push", streams(lines))
    return notices == 0, f"{notices} replies name a repeat among {LINES} different lines"


expect_failure(trial)
