"""A panel that has been computed should stay so when its range gets another owner.

Its steps are kept only in the owner's memory. That node leaves in good order, and the new owner
reads all of the samples again.
"""

import time

from lab import Lab, expect_failure, gauge, point, store_metrics, wait_for

SERIES, MINUTES = 50, 240


def trial(lab: Lab) -> tuple[bool, str]:
    [old] = lab.start_nodes(1, "--flush-interval=1s")
    end = int(time.time()) // 60 * 60 - 3600
    times = range(end - MINUTES * 60, end, 60)
    points = (point(at, pod=str(pod)) for pod in range(SERIES) for at in times)
    store_metrics(old, gauge("load", points))
    wait_for("the flush", lambda: sum(lab.databases(old)["0-0"]["usage"]["files"]))

    def samples_read(node: int) -> int:
        steps = [f"--start={times.start}", f"--end={end}", "--step=1m"]
        cost = lab.explain(node, "sum(rate(load[5m]))", *steps)
        return int(cost["records_scanned"])

    first, kept = samples_read(old), samples_read(old)
    [new] = lab.start_nodes(1)
    lab.processes[old].terminate()
    lab.processes[old].wait()
    again = samples_read(new)
    return again == 0, f"it read {first} samples, then {kept}, and {again} after the move"


expect_failure(trial)
