"""Two epochs a day, of 48 and 192 ranges, as an autoscaler leaves them.

One service is written into each, with new pods. Then the map, status and queries of all days are
measured with empty caches, and each answer is checked.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Scrape, arguments, call, wait_for

NODES, PODS, EPOCH = 6, 24, 43200


def fill(cluster, starts):
    def send(start):
        pods = (f"{start}-{pod}" for pod in range(PODS))
        scrape = Scrape({"__name__": "up", "job": "shop", "pod": pod} for pod in pods)
        while (
            scrape.send(cluster.port(start // EPOCH % NODES), (start + 600) * 1000)[0] // 100 != 2
        ):
            time.sleep(0.2)

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(send, starts))


def measure(cluster, what, action):
    for node in range(NODES):
        call(cluster.port(node), "POST", "/admin/empty-caches")
    for caches in ("cold", "warm"):
        gets, cpu = cluster.stats()["get"], sum(map(cluster.cpu_seconds, range(NODES)))
        began, outcome = time.monotonic(), action()
        took, gets = time.monotonic() - began, cluster.stats()["get"] - gets
        cpu = sum(map(cluster.cpu_seconds, range(NODES))) - cpu
        cluster.say(f"{what}, {caches}: {took:.2f} s, {gets} GETs, {cpu:.2f} s of CPU: {outcome}")


def main():
    parser = arguments(__doc__)
    parser.add_argument("--days", type=int, default=400)
    parser.add_argument("--settle", type=int, default=400, help="the longest wait for the archive")
    args = parser.parse_args()
    end = int(time.time()) - 3600
    starts = range(end - 2 * args.days * EPOCH, end, EPOCH)
    flags = f"--retention {args.days + 2}d --memory 2GiB --cores 2 --quiet-after 2s"
    flags += " --query-timeout 30s"

    def is_archived():
        epochs = (cluster.status(0) or {"epochs": []})["epochs"]
        return sum("archived" in epoch for epoch in epochs) >= len(starts) - 6

    def panel(query, points, value):
        times = {"start": starts[0] + 660, "end": end, "step": EPOCH}
        found = cluster.query(0, "query_range", query=query, **times)
        wanted = [{"metric": {}, "values": [[start + 660, str(value)] for start in points]}]
        return "right" if found == wanted else f"WRONG {str(found)[:200]}"

    with Cluster(args) as cluster:
        cluster.init((start, [48, 192][n % 2]) for n, start in enumerate([*starts, end]))
        cluster.start(range(NODES), lambda _: flags.split())
        fill(cluster, starts)
        cluster.say("written")
        try:
            wait_for("the archive", is_archived, args.settle)
        except TimeoutError as error:
            cluster.say(error)
        cluster.say(f"the map has {cluster.stats('many/map')['bytes_stored']} bytes")
        before = [cluster.cpu_seconds(node) for node in range(NODES)]
        time.sleep(5)
        idle = sorted(round((cluster.cpu_seconds(n) - cpu) * 200) for n, cpu in enumerate(before))
        cluster.say(f"idle nodes use {idle} millicores")
        one = starts[len(starts) // 3]
        for _ in range(3):
            measure(cluster, "a service", lambda: panel('sum(up{job="shop"})', starts, PODS))
            measure(cluster, "no name", lambda: panel(f'count({{pod="{one}-0"}})', [one], 1))
            measure(cluster, "status", lambda: "answered" if cluster.status(0) else "FAILED")
        cluster.say(
            f"a new node is ready in {cluster.start([NODES], lambda _: flags.split()):.1f} s"
        )


if __name__ == "__main__":
    main()
