"""Graphs that a range's owner answers from kept sums should stay cheap when the range moves.

Clients ask for one graph in several phases, until a new phase reads no sample. The owner then
leaves in good order, and hands over no sums.
"""

import itertools
import time

from lab import Lab, expect_failure, gauge, point, store_metrics, wait_for

SERIES, STEP = 200, 15


def trial(lab: Lab) -> tuple[bool, str]:
    [old] = lab.start_nodes(1, "--flush-interval=1s")
    end = int(time.time()) // 60 * 60 - 600
    times = range(end - 900, end, STEP)
    points = (point(at, pod=str(pod)) for pod in range(SERIES) for at in times)
    store_metrics(old, gauge("requests_total", points))
    phases = itertools.cycle(range(STEP))

    def samples_read(node: int) -> int:
        start = end - 600 + next(phases)
        steps = [f"--start={start}", f"--end={start + 480}", f"--step={STEP}s"]
        return int(lab.explain(node, "sum(rate(requests_total[5m]))", *steps)["records_scanned"])

    wait_for("kept sums", lambda: samples_read(old) == 0)
    [new] = lab.start_nodes(1)
    lab.processes[old].terminate()
    lab.processes[old].wait()
    samples = samples_read(new)
    return samples == 0, f"the next phase read {samples} samples"


expect_failure(trial)
