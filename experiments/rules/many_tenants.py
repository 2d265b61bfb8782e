"""Counts the bucket's requests at 30,000 rules a minute in 1,000 tenants of uneven size, on three nodes.

Usage: PYTHONPATH=experiments/overload many_tenants.py BINARY PORT

Each group has two recording rules and eight alerting rules, of which two read what it records. One
alert in a hundred fires. There are no senders, so every request is one that rules cause.
"""

import json
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from many import measure
from rig import cluster

TENANTS, GROUPS = 1000, 3000


def group(number: int) -> dict[str, Any]:
    rules = [{"record": f"g{number}:r{n}", "expr": "sum(up) or vector(0)"} for n in range(2)]
    for n in range(8):
        metric = f"g{number}:r{n}" if n < 2 else f"sum(errors{n}) or vector(0)"
        limit = -1 if (8 * number + n) % 100 == 0 else 1
        rules.append({"alert": f"G{number}A{n}", "expr": f"({metric}) > {limit}"})
    return {"name": f"g{number}", "rules": rules}


def main(binary: str, port: str) -> None:
    weights = [1 / rank for rank in range(1, TENANTS + 1)]
    counts = [1 + round((GROUPS - TENANTS) * weight / sum(weights)) for weight in weights]
    with cluster(binary, int(port), 3) as nodes:

        def store(tenant: int) -> None:
            groups = [group(sum(counts[:tenant]) + n) for n in range(counts[tenant])]
            url, body = f"{nodes.nodes[0].url}/config/v1/rules/n", json.dumps({"groups": groups})
            request = urllib.request.Request(url, body.encode(), {"X-Scope-OrgID": f"t{tenant}"})
            urllib.request.urlopen(request).close()

        measure("without rules", nodes, 10)
        list(ThreadPoolExecutor(32).map(store, range(TENANTS)))
        print(f"{10 * sum(counts)} rules stored", flush=True)
        time.sleep(75)
        measure("with rules", nodes, 60)


if __name__ == "__main__":
    main(*sys.argv[1:])
