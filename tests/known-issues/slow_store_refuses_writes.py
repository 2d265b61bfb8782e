"""A store that takes seconds should slow writes, and refuse none.

The store begins to take 1 to 5 s a request. Deadlines grow only once writers have measured that.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, call, expect_failure, scrape, store_metrics

WRITES, TARGETS = 40, 32


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(4)
    nodes = lab.start_nodes(4)
    for node in nodes:
        store_metrics(node, scrape("load", time.time(), TARGETS))
    lab.set_faults(latency="1s..5s")
    with ThreadPoolExecutor(WRITES) as pool:
        replies = []
        for n in range(WRITES):
            body = scrape("load", time.time(), TARGETS)
            replies.append(pool.submit(call, nodes[n % len(nodes)], "/v1/metrics", body))
            time.sleep(0.25)
    refused = sum(reply.result()[0] == 503 for reply in replies)
    return refused == 0, f"{refused} of the {WRITES} writes of the first 10 s got 503"


expect_failure(trial)
