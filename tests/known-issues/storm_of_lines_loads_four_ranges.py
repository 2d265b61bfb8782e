"""The lines of one large service should spread over all ranges.

They come from 400 pods, and yet lie in four of 16 ranges.
"""

import time

from lab import Lab, expect_failure, until_ok, wait_for

RANGES, PODS = 16, 400


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(RANGES)
    [node] = lab.start_nodes(1, "--flush-interval=1s")
    values = [[str(time.time_ns()), "timeout"]]
    labels = ({"service_name": "shop", "pod": str(pod)} for pod in range(PODS))
    streams = [{"stream": stream, "values": values} for stream in labels]
    until_ok(node, "/loki/api/v1/push", {"streams": streams})

    def lines_by_range() -> list[int]:
        return [sum(database["usage"]["records"]) for database in lab.databases(node).values()]

    wait_for("the flushes", lambda: sum(lines_by_range()) >= PODS)
    lines = lines_by_range()
    return max(lines) < 2 * PODS / RANGES, f"the ranges have {lines} lines"


expect_failure(trial)
