"""A thousand tenants should get as many answers as one. It needs ten free cores.

Their room is a fixed count, and each grant walks every tenant's line under one lock.
"""

import re
import time

from lab import Lab, expect_failure, new_lab, until_ok
from loads import start_bench

LOAD = "--shape=wide --scale=0.04 --duration=2m --dashboards=550 --rules=550 --whole-dashboards=10"
ANSWERS = re.compile(r'^treering_query_duration_seconds_count{.*"200"} (\S+)', re.MULTILINE)


def answers_a_second(lab: Lab, tenants: int) -> float:
    nodes = lab.start_nodes(2, "--memory=4GiB", "--cores=4", "--cache-disk-size=0")
    start_bench(lab, nodes, f"{LOAD} --tenants={tenants}")
    counts = []
    for seconds in [40, 8]:
        time.sleep(seconds)
        figures = "".join(until_ok(node, "/metrics") for node in nodes)
        counts.append(sum(map(float, ANSWERS.findall(figures))))
    return (counts[1] - counts[0]) / 8


def trial(lab: Lab) -> tuple[bool, str]:
    with new_lab(lab.binary) as other:
        one = answers_a_second(other, 1)
    many = answers_a_second(lab, 1000)
    return many > 0.8 * one, f"1,000 tenants get {many:.0f} answers a second, and one {one:.0f}"


expect_failure(trial)
