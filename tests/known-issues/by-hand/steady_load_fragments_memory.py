"""A steady load within a node's limits should go on for ever.

Resident memory grows far past what is allocated, and at 85% of --memory every request is refused.
"""

import time

from lab import Lab, expect_failure, port_of
from loads import start_bench, store_stats


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(4)
    nodes = lab.start_nodes(1, "--memory=512MiB", "--cores=1")
    start_bench(lab, nodes, "--scale=0.04 --duration=135s --dashboards=30 --give-up=20m")
    store = port_of(lab.env["AWS_ENDPOINT"])
    rates = []
    for _ in range(13):
        before = store_stats(store)["bytes_written"]
        time.sleep(10)
        rates.append((store_stats(store)["bytes_written"] - before) / 1e7)
    first, last = min(rates[1:4]), sum(rates[-4:]) / 4
    return last >= first / 2, f"it stored {first:.2f} MB/s at first, and {last:.2f} in the end"


expect_failure(trial)
