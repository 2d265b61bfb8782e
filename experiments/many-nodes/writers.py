"""A cluster of small processes in three zones grows fourfold, loses a zone and shrinks again.

Senders and queries go through its first nodes, at a light load that reaches every range. Each answer
must hold every sample that was acknowledged before it, and none twice. Exits with 1 if one does not.
"""

import collections
import random
import re
import statistics
import sys
import threading
import time

from cluster import Cluster, Scrape, arguments, wait_for

SENDERS, READERS, GATEWAYS = 4, 4, 4


class Load:
    def __init__(self, cluster, names):
        self.cluster, self.names, self.stop = cluster, names, threading.Event()
        self.gateways = list(range(GATEWAYS))
        self.sent, self.acknowledged = [0] * SENDERS, [0] * SENDERS
        self.times, self.errors, self.wrong = collections.defaultdict(list), [], []
        self.threads = [threading.Thread(target=self.send, args=[n]) for n in range(SENDERS)]
        self.threads += [threading.Thread(target=self.read) for _ in range(READERS)]
        for thread in self.threads:
            thread.daemon = True
            thread.start()

    def send(self, sender):
        scrape = Scrape({"__name__": f"m{n}", "sender": str(sender)} for n in range(self.names))
        while not self.stop.wait(random.uniform(0, 0.6)):
            began, millis = time.monotonic(), int(time.time() * 1000)
            self.sent[sender] += 1
            while True:
                status, body = scrape.send(self.cluster.port(random.choice(self.gateways)), millis)
                if status // 100 == 2:
                    break
                self.errors.append(f"write: {status} {body[:150]!r}")
                time.sleep(0.1)
            self.acknowledged[sender] += 1
            self.times["writes"].append(time.monotonic() - began)

    def ask(self, query):
        return self.cluster.query(random.choice(self.gateways), "query", query=query)

    def read(self):
        while not self.stop.wait(random.uniform(0, 0.3)):
            began, least = time.monotonic(), sum(self.acknowledged)
            found = self.ask(f"sum(count_over_time(m{random.randrange(self.names)}[1h]))")
            self.times["queries"].append(time.monotonic() - began)
            if isinstance(found, str):
                self.errors.append(f"query: {found}")
            elif not least <= sum(int(own["value"][1]) for own in found) <= sum(self.sent):
                self.wrong.append(f"{found}, with {least} acknowledged")

    def report(self, what):
        times, self.times = self.times, collections.defaultdict(list)
        errors, self.errors = self.errors, []
        for kind, own in sorted(times.items(), reverse=True):
            p50, p99, most = (sorted(own)[int((len(own) - 1) * q)] for q in (0.5, 0.99, 1))
            what += f"\n{len(own):14} {kind}: p50 {p50:.2f} s, p99 {p99:.2f}, longest {most:.2f}"
        kinds = collections.Counter(re.sub(r"\d+-\d+|:\d{5}", "", error) for error in errors)
        self.cluster.say(what + "".join(f"\n{n:14} {kind}" for kind, n in kinds.most_common(5)))

    def audit(self):
        self.stop.set()
        for thread in self.threads:
            thread.join()
        for sender, count in enumerate(self.acknowledged):
            found = self.ask(f'{{sender="{sender}"}}[1h]')
            if (
                isinstance(found, str)
                or [len(own["values"]) for own in found] != [count] * self.names
            ):
                self.wrong.append(f"the audit of sender {sender}: {str(found)[:200]}")
        samples = sum(self.acknowledged) * self.names
        self.cluster.say(f"audited {samples} samples: {len(self.wrong)} wrong {self.wrong[:3]}")


def settle(cluster, load, live, what):
    """Waits until the map has just the live nodes, and half of them serve every database."""

    def is_settled():
        time.sleep(1)
        status = cluster.status(load.gateways[0])
        if not status or len(status["members"]) != len(live):
            return False
        databases = status["epochs"][-1]["databases"]
        is_served = all(own["state"] == "serving" and own["standby"] for own in databases)
        return is_served and len({own["owner"] for own in databases}) >= len(live) // 2

    try:
        what += f", settled after {wait_for('the cluster to settle', is_settled, cluster.args.timeout):.0f} s"
    except TimeoutError:
        what += ", NOT SETTLED"
    load.report(what)


def watch(cluster, load, live, seconds):
    """Says what the median node and the busiest spend."""
    stats, cpu = cluster.stats(), {node: cluster.cpu_seconds(node) for node in live}
    time.sleep(seconds)
    cores = [1000 * (cluster.cpu_seconds(node) - cpu[node]) / seconds for node in live]
    files = [cluster.open_files(node) for node in live]
    rates = {key: (value - stats[key]) / seconds for key, value in cluster.stats().items()}
    load.report(
        f"{len(live)} nodes: {statistics.median(cores):.0f} and {max(cores):.0f} millicores, "
        f"{statistics.median(files):.0f} and {max(files)} open files; {rates['put']:.0f} PUTs, "
        f"{rates['get']:.0f} GETs and {rates['bytes_read'] / 1e6:.2f} MB read a second; "
        f"a map of {cluster.stats('many/map')['bytes_stored']} bytes"
    )


def main():
    parser = arguments(__doc__)
    parser.add_argument("--nodes", type=int, default=480)
    parser.add_argument("--watch", type=int, default=30, help="seconds at each size")
    parser.add_argument("--timeout", type=int, default=180, help="seconds to settle")
    args = parser.parse_args()
    few, everyone = args.nodes // 4, list(range(args.nodes))

    def flags(node):
        return f"--memory 512MiB --cores 1 --max-future 30s --zone {'abc'[node % 3]}".split()

    with Cluster(args, stores=1 + args.nodes // 64) as cluster:
        live = everyone[:few]
        cluster.init([(time.time() - 3600, 4 * few)])
        ready = cluster.start(live, flags)
        load = Load(cluster, 4 * args.nodes)
        settle(cluster, load, live, f"{few} nodes ready in {ready:.0f} s")
        watch(cluster, load, live, args.watch)

        live, ready = everyone, cluster.start(everyone[few:], flags)
        settle(cluster, load, live, f"grown to {len(live)} in {ready:.0f} s")
        url = f"http://127.0.0.1:{cluster.port(0)}"
        assert cluster.spawn("scale", "scale", str(4 * len(live)), "--url", url).wait() == 0
        time.sleep(max(0, cluster.status(0)["epochs"][-1]["start"] / 1e9 + 5 - time.time()))
        settle(cluster, load, live, f"cut over to {4 * len(live)} ranges")
        watch(cluster, load, live, args.watch)

        coordinator = int(cluster.status(0)["coordinator"].split(":")[-1]) - cluster.port(0)
        live = [node for node in everyone if node % 3 != coordinator % 3]
        load.gateways = live[:GATEWAYS]
        time.sleep(2)
        for node in everyone[coordinator % 3 :: 3]:
            cluster.nodes[node].kill()
        settle(cluster, load, live, "the coordinator's zone is killed")

        for node in live[few:]:
            cluster.nodes[node].terminate()
        live = live[:few]
        settle(cluster, load, live, f"shrunk to {few}")
        watch(cluster, load, live, args.watch)
        load.audit()
    sys.exit(1 if load.wrong else 0)


if __name__ == "__main__":
    main()
