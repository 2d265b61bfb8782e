"""Nothing should be refused below a limit.

A service may take only half of its tenant's streams, even if there is no other.
"""

from lab import Lab, answer, expect_failure
from senders import pods


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--tenant-streams=100")
    status, text = answer(node, "/loki/api/v1/push", pods("shop", range(90)))
    return status == 204, f"90 streams under a limit of 100 get {status} {text[:100]}"


expect_failure(trial)
