"""An idle node should have its memory back.

Each database keeps its last six slots for a successor. Nothing counts them, or drops them.
"""

from lab import Lab, call, expect_failure
from loads import PUSH, judge_idle_node, noise, repeat_for


def burst(node: int, service: str) -> None:
    repeat_for(1.6, 24, lambda: call(node, PUSH, noise(service, 1024)))


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(48)
    flags = [
        "--memory=512MiB",
        "--flush-interval=10s",
        "--quiet-after=10s",
        "--ranges-per-writer=48",
    ]
    [node] = lab.start_nodes(1, *flags)
    for service in range(30):
        burst(node, f"s{service}")
    return judge_idle_node(node, 4096)


expect_failure(trial)
