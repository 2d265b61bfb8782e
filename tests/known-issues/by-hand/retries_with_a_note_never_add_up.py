"""The retries of a graph that times out should add up.

A slice whose reply has a note, as `rate` of a name with no `_total` does, is never kept.
"""

import random
import time

from lab import Lab, call, expect_failure, until_ok
from senders import now_ms, series, write

HOUR_MS = 3_600_000
PATH = "/api/v1/query_range"


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--memory=4GiB")
    last_ms = now_ms() // HOUR_MS * HOUR_MS - HOUR_MS
    times = range(last_ms - 40 * HOUR_MS, last_ms, 600_000)
    for first in range(0, 10_000, 1000):
        samples = ([(ms + random.randrange(540_000), ms) for ms in times] for _ in range(1000))
        named = enumerate(samples, first)
        write(node, (series({"__name__": "segments", "n": str(n)}, points) for n, points in named))

    def graph(window: str) -> dict[str, object]:
        query = f"sum(rate(segments[{window}]))"
        return {"query": query, "start": times[0] // 1000, "end": last_ms // 1000, "step": 15}

    began = time.monotonic()
    until_ok(node, PATH, None, **graph("31m"))
    lab.set_limits(node, query_timeout=f"{(time.monotonic() - began) * 1000 / 4:.0f}ms")
    is_answered = any(call(node, PATH, None, **graph("30m"))[0] == 200 for _ in range(25))
    return (
        is_answered,
        f"25 tries of a quarter of its time {'did' if is_answered else 'did not'} add up",
    )


expect_failure(trial)
