"""Writes should go on while the store takes PUTs.

The store fails every read. A writer with no standby then has no proof that it has not been
replaced, and acknowledges nothing.
"""

from lab import Lab, call, expect_failure, line, until_ok


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    until_ok(node, "/loki/api/v1/push", line("before"))
    lab.set_faults(rules=[{"fault": "internal_error", "operations": ["get", "head", "list"]}])
    statuses = [call(node, "/loki/api/v1/push", line("meanwhile"))[0] for _ in range(3)]
    return 204 in statuses, f"three writes got {statuses}"


expect_failure(trial)
