"""A series that follows another should be stored, although a rule gives both the same labels.

A pod ends with no stale marker, and its successor sends a minute later. The rule drops `pod`.
"""

import time

from lab import Lab, answer, expect_failure, gauge, point, store_metrics


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    now = time.time()
    store_metrics(node, gauge("load", [point(now, pod="old")]))
    status, text = answer(node, "/v1/metrics", gauge("load", [point(now + 60, pod="new")]))
    return status == 200 and "rejected" not in text, f"the new pod got {status}: {text[:300]}"


expect_failure(trial)
