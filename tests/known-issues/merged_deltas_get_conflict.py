"""Deltas that relabelling merges should all count.

Each tries only eight of the 1,024 milliseconds before its own.
"""

from lab import Lab, answer, expect_failure
from senders import count_at, now_ms, sums, value

PODS = 800


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["instance"])
    end_ms = now_ms() // 1000 * 1000
    point = count_at(end_ms * 10**6, 1)
    for first in range(0, PODS, 100):
        resources = ({"service.instance.id": str(pod)} for pod in range(first, first + 100))
        exports = [sums(resource, [point], is_delta=True) for resource in resources]
        answer(node, "/v1/metrics", {"resourceMetrics": exports})
    total = value(node, 'sum(sum_over_time({__name__=~"orders.*"}[1m]))', end_ms)
    return total == PODS, f"{total:.0f} of {PODS} deltas of one millisecond are stored"


expect_failure(trial)
