"""A killed writer should hold writes for at most 3.5 s, with no error.

Three nodes share 384 ranges, and take ten small requests a second for a minute. Then the
coordinator is killed. Each database's heir reads the shared log by itself, so the bug shows
only where cores are scarce, and the script keeps to three.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, call, expect_failure, until_ok


def push(port: int) -> tuple[float, int]:
    began, values = time.monotonic(), [[str(time.time_ns()), "a line"]]
    streams = [{"stream": {"service_name": f"s{n}"}, "values": values} for n in range(300)]
    status, _ = call(port, "/loki/api/v1/push", {"streams": streams})
    return time.monotonic() - began, status


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(ranges=384)
    nodes = lab.start_nodes(3)
    victim = int(json.loads(until_ok(nodes[0], "/admin/status"))["coordinator"].rsplit(":")[-1])
    survivor = next(node for node in nodes if node != victim)
    writes = []
    with ThreadPoolExecutor(200) as senders:
        for tick in range(700):
            if tick == 600:
                lab.kill(victim)
            writes.append(senders.submit(push, survivor))
            time.sleep(0.1)
    during = [write.result() for write in writes[595:]]
    longest, errors = max(took for took, _ in during), sum(status != 204 for _, status in during)
    return longest <= 3.5 and errors == 0, f"a write took {longest:.2f} s, and {errors} failed"


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
expect_failure(trial)
