"""The supplied alert should see a node's first refusal for any reason.

Only some reasons' counters start at zero, and `increase` does not see one that is born later.
"""

from lab import Lab, answer, expect_failure, until_ok
from senders import pods

REASON = 'reason="stream_limit"'


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--tenant-streams=10")
    before = until_ok(node, "/metrics")
    answer(node, "/loki/api/v1/push", pods("shop", range(200)))
    if REASON not in until_ok(node, "/metrics"):
        raise RuntimeError("no refusal was counted")
    return REASON in before, f"the counter {'was' if REASON in before else 'was not'} there before"


expect_failure(trial)
