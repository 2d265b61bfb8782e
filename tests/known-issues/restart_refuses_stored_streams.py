"""A stream with a recent stored line should never be refused.

A new owner knows no active stream, so others take their places. A rolling restart does the same.
"""

from lab import Lab, answer, expect_failure, until_ok
from senders import pods

LIMIT = "--tenant-streams=100"
PUSH = "/loki/api/v1/push"


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, LIMIT)
    stored = pods("shop", range(10))
    until_ok(node, PUSH, stored)
    lab.kill(node)
    [node] = lab.start_nodes(1, LIMIT)
    answer(node, PUSH, pods("shop", range(100, 300)))
    status, text = answer(node, PUSH, stored)
    return status < 300, f"the resend of stored lines gets {status} {text[:100]}"


expect_failure(trial)
