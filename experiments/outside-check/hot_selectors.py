"""Selectors are asked for after every write, while series come, rest, return, get late samples and are deleted.

Listings must equal what was sent, and other answers those of `Cache-Control: no-store`. Nodes fail meanwhile.
"""

import collections
import json
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from backlogs import Backlogs
from late_records import NODES
from moving import STALE
from processes import Client, Processes, Reply, arguments, series

FORMS = ["sum by (group) (resets({}[2m]))", "increase({}[1m])", "count({})", "max(irate({}[3m]))"]


class Hot(Backlogs):
    def __init__(self, cluster: Processes, seed: int) -> None:
        super().__init__(cluster, seed)
        self.samples = collections.defaultdict[str, dict[tuple[int, int], float]](dict)
        self.deleted_until = collections.defaultdict[tuple[str, int], int](int)

    def insist(self, tenant: str, request: Callable[[Client], Reply]) -> bytes:
        for _ in range(600):
            status, body = request(self.cluster.client(random.choice(NODES), tenant, 3))
            if status // 100 == 2:
                return body
            assert status in (0, 503), body
            time.sleep(0.1)
        raise TimeoutError(body)

    def result(self, tenant: str, query: str, millis: int, cache: str) -> Any:
        def ask(client: Client) -> Reply:
            client.headers["Cache-Control"] = cache
            return client.ask("/api/v1/query", query=query, time=f"{millis / 1000:.3f}")

        found = json.loads(self.insist(tenant, ask))["data"]["result"]
        return sorted(found, key=str)

    def change(self, tenant: str, now: int) -> None:
        known, body = self.samples[tenant], b""
        age = random.choice([0, 0, 0, 0, -5000, random.randrange(200_000), 3_000_000, 20_000_000])
        for pod in {int(random.paretovariate(0.3)) % 3000 for _ in range(random.choice([1, 20]))}:
            value = random.choice([now - age] * 9 + [random.random(), 0, STALE])
            if now - age > self.deleted_until[tenant, pod]:
                labels = {"__name__": f"m{pod % 2}", "pod": str(pod), "group": str(pod % 3)}
                body += series(labels, [(now - age, known.setdefault((pod, now - age), value))])
        if body:
            self.insist(tenant, lambda client: client.samples(body))
        if tenant == "0" and random.random() < 0.02:
            pod, end = random.randint(1, 4), (now // 1000 - random.choice([1, 100])) * 1000
            path, match = "/api/v1/admin/tsdb/delete_series", f'{{pod="{pod}"}}'
            self.insist(
                tenant, lambda client: client.ask(path, "POST", match=match, end=end // 1000)
            )
            self.deleted_until[tenant, pod] = max(end, self.deleted_until[tenant, pod])
            self.samples[tenant] = {k: v for k, v in known.items() if k[0] != pod or k[1] > end}

    def step(self, tenant: str) -> None:
        now = int(time.time() * 1000)
        self.change(tenant, now)
        for selector, modulus in (("m1", 2), ('{group="1"}', 3)):
            end = now + random.choice([0, 0, random.randint(-15000, 6000)])
            found = {
                (int(own["metric"]["pod"]), round(at * 1000)): float(value)
                for own in self.result(tenant, f"{selector}[90s]", end, "")
                for at, value in own["values"]
            }
            wanted = {
                (pod, at): value
                for (pod, at), value in self.samples[tenant].items()
                if pod % modulus == 1 and end - 90_000 < at <= end and value is not STALE
            }
            query = random.choice(FORMS).format(selector)
            hot, plain = (self.result(tenant, query, end, cache) for cache in ("", "no-store"))
            self.tally.update(answers=2, wrong=(found != wanted) + (hot != plain))
            if (found != wanted or hot != plain) and self.tally["wrong"] < 10:
                self.say(
                    f"{tenant} {query} {end}: {found.items() ^ wanted.items()} {hot} {plain}"[:900]
                )

    def jobs(self) -> list[tuple[float, Callable[[], object]]]:
        return [(0.01, partial(self.step, str(tenant))) for tenant in range(6)]


def main() -> int:
    parser = arguments(__doc__)
    args = parser.parse_args()
    flags = "--memory 1GiB --max-future 10s --flush-interval 25s --log-interval 50ms"
    with Processes(args, flags) as cluster:
        run = Hot(cluster, args.seed)
        cluster.start(*NODES)
        for _ in range(12):
            run.under_load(run.strike)
    print(dict(run.tally))
    return run.tally["wrong"]


if __name__ == "__main__":
    sys.exit(main() > 0)
