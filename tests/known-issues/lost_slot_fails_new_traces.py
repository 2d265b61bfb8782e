"""New records should stay readable while an old slot is damaged.

A node is killed, and the last slot of its log is damaged at both ends. A search for a later trace
fails, since the slot may have held one of its spans.
"""

import time

from lab import Lab, call, expect_failure, until_ok


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    for n in range(5):
        stream = {"stream": {"service_name": "old"}, "values": [[str(time.time_ns()), str(n)]]}
        until_ok(node, "/loki/api/v1/push", {"streams": [stream]})
    lab.kill(node)
    slot = max(lab.folder.glob("bucket/treering/c/writer/*/log/*"))
    # The store keeps its objects' sizes in memory, so it is started anew.
    [store] = lab.processes
    lab.kill(store)
    slot.write_bytes(slot.read_bytes()[1:-5])
    lab.start_store()

    [node] = lab.start_nodes(1)
    # Past the horizon of the map under which the slot was written.
    at = int(time.time()) + 540
    span = {"traceId": "01" * 16, "spanId": "01" * 8, "name": "new"}
    span |= {"startTimeUnixNano": f"{at}000000000", "endTimeUnixNano": f"{at}001000000"}
    until_ok(node, "/v1/traces", {"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]})
    status, text = call(node, "/api/search", q="{}", start=at - 1, end=at + 1)
    return status == 200, f"the search got {status}: {text[:200]}"


expect_failure(trial)
