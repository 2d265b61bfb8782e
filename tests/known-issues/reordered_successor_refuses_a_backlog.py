"""A backlog that ends before its successor began should be stored.

The successor's first samples come out of order, which moves its first time back by an hour.
"""

from lab import Lab, expect_failure
from senders import now_ms, series, write


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    began_ms = now_ms() - 600_000
    for pod, minutes in [("new", range(5, 10)), ("new", range(5)), ("old", range(-75, -15))]:
        samples = ((began_ms + minute * 60_000, minute) for minute in minutes)
        status, text = write(node, [series({"__name__": "queue", "pod": pod}, samples)])
    return status == 204, f"the old pod's backlog gets {status} {text[:100]}"


expect_failure(trial)
