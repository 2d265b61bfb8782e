"""An idle node should have its memory back.

A table keeps a mark of each stream's last 16,384 lines until its next flush, which never comes.
"""

import random
import time

from lab import Lab, call, expect_failure
from loads import PUSH, judge_idle_node, repeat_for
from senders import field, snappy, varint

SECOND = b"\x08" + varint(int(time.time()))
TIMES = [SECOND + b"\x10" + varint(n * 1000 + 1) for n in range(16_000)]
ENTRIES = b"".join(field(2, field(1, at) + field(2, b"row ok")) for at in TIMES)


def burst(node: int, service: str) -> None:
    def push() -> None:
        labels = f'{{service_name="{service}", pod="{random.random()}"}}'
        call(node, PUSH, snappy(field(1, field(1, labels.encode()) + ENTRIES)))

    repeat_for(1.5, 48, push)


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(64)
    flags = [
        "--memory=512MiB",
        "--flush-interval=10s",
        "--quiet-after=10s",
        "--ranges-per-writer=64",
    ]
    [node] = lab.start_nodes(1, *flags)
    for service in range(18):
        burst(node, f"s{service}")
    return judge_idle_node(node, 4096)


expect_failure(trial)
