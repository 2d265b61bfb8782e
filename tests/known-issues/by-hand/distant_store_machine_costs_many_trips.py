"""A machine of the store that is 400 ms further away should delay writes by about that.

Each slot for it is hedged on a new connection, and the loser's connection is closed.
"""

import random

from lab import Lab, call, expect_failure
from loads import PUSH, noise, waits_of
from spread_store import spread_the_store


def trial(lab: Lab) -> tuple[bool, str]:
    link = spread_the_store(lab, 8)
    lab.init(8)
    nodes = lab.start_nodes(4, "--log-interval=100ms", "--memory=2GiB")

    def p95_over(seconds: int) -> float:
        def push() -> tuple[int, str]:
            return call(random.choice(nodes), PUSH, noise("shop", 1200, parts=32))

        waits = waits_of(seconds, 12, push)
        return waits[len(waits) * 95 // 100]

    calm = p95_over(12)
    link.trip_seconds = 0.4
    p95_over(12)
    lasting = p95_over(24)
    return lasting <= calm + 1, f"the p95 went from {calm:.1f} s to {lasting:.1f} s"


expect_failure(trial)
