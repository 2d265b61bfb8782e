"""A series that follows another's stale marker should be stored.

A rule drops `pod`. It is taken out, the pod ends, and the rule is put back. The marker then lies
under other labels, so the old pod still holds the series.
"""

import time

from lab import Lab, answer, expect_failure, gauge, point, store_metrics

NO_RECORDED_VALUE = {"flags": 1}


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    store_metrics(node, gauge("load", [point(time.time(), pod="old")]))
    lab.set_limits(node)
    marker = point(time.time(), pod="old") | NO_RECORDED_VALUE
    store_metrics(node, gauge("load", [marker]))
    lab.set_limits(node, drop_labels=["pod"])
    status, text = answer(node, "/v1/metrics", gauge("load", [point(time.time(), pod="new")]))
    return status == 200 and "rejected" not in text, f"the new pod got {status}: {text[:300]}"


expect_failure(trial)
