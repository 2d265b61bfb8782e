"""The disk cache should leave a node descriptors for its sockets. It needs $TMPDIR on a disk.

It holds up to 4,096 files open, whatever the node's limit is. A low one only makes that quick.
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, call, expect_failure, line
from loads import PUSH, repeat_for
from senders import streams

SENDERS = 50


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(128)
    lab.env["TMPDIR"] = str(lab.folder)
    [node] = lab.start_nodes(1, "--flush-interval=1s", "--cache-disk-size=1GiB")
    resource.prlimit(lab.processes[node].pid, resource.RLIMIT_NOFILE, (1024, 1024))

    def push_to_all_ranges() -> None:
        lines = (({"service_name": str(n)}, time.time_ns(), "up") for n in range(1000))
        call(node, PUSH, streams(lines))

    repeat_for(45, 1, push_to_all_ranges)
    with ThreadPoolExecutor(SENDERS) as pool:
        statuses = list(pool.map(lambda n: call(node, PUSH, line(str(n)))[0], range(SENDERS)))
    return set(statuses) == {204}, f"{statuses.count(204)} of {SENDERS} senders were served"


expect_failure(trial)
