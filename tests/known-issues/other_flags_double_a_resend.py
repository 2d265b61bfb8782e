"""A resend should count once through any gateway.

--otlp-promote, --otlp-suffixes and --replica-labels decide the stored labels, and belong to a node.
"""

from lab import Lab, expect_failure, store_metrics
from senders import count_at, now_ms, sums, value


def trial(lab: Lab) -> tuple[bool, str]:
    nodes = lab.start_nodes(1) + lab.start_nodes(1, "--otlp-promote=k8s.pod.name")
    at_ms = now_ms()
    resource = {"service.instance.id": "1", "k8s.pod.name": "shop-1"}
    body = {"resourceMetrics": [sums(resource, [count_at(at_ms * 10**6 + 7, 5)], is_delta=True)]}
    for node in nodes:
        store_metrics(node, body)
    total = value(nodes[0], 'sum(sum_over_time({__name__=~"orders.*"}[1m]))', at_ms + 1000)
    return total == 5, f"a delta of 5 counts as {total}"


expect_failure(trial)
