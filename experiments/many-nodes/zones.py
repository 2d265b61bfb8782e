"""Nodes in three zones, each with senders of its own: what crosses zones, and what the load costs."""

import re
import time

from cluster import Cluster, arguments, call

SETTLED, END = 25, 55
MONTH = 30 * 86400


def counts(cluster):
    pages = (call(cluster.port(node), "GET", "/metrics")[1].decode() for node in cluster.nodes)
    crossed = re.findall(r"^treering_cross_zone_bytes_total (\S+)", "".join(pages), re.MULTILINE)
    cpu = sum(map(cluster.cpu_seconds, cluster.nodes))
    return {"crossed": sum(map(float, crossed)), "cpu": cpu, **cluster.stats()}


def main():
    parser = arguments(__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--scale", type=float, default=0.4)
    parser.add_argument("--node-flag", action="append", default=[])
    parser.add_argument("--named", action="store_true", help="agents name their zones")
    parser.add_argument("--keys", default="by-job")
    parser.add_argument("--bench-flags", default="")
    args = parser.parse_args()

    def flags(node):
        return [*f"--memory 3GiB --cores 2 --zone {'abc'[node % 3]}".split(), *args.node_flag]

    with Cluster(args) as cluster:
        cluster.init([(time.time() - 3600, 4 * args.nodes)], "--keys", args.keys)
        cluster.start(range(args.nodes), flags)
        start = int(time.time()) + 6
        urls = ",".join(f"http://127.0.0.1:{cluster.port(node)}" for node in cluster.nodes)
        words = (
            f"--url {urls} --scale {args.scale} --steps send,audit --duration {END}s --settle 0s"
        )
        words += f" --phase steady={SETTLED}s..{END}s --json {args.folder}/figures.json"
        words += time.strftime(" --start %Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
        words += f" --phase cold=0s..{SETTLED}s {args.bench_flags}" + " --zones 3" * args.named
        bench = cluster.spawn("bench", "bench", *words.split())
        time.sleep(start + SETTLED - time.time())
        before = counts(cluster)
        time.sleep(END - SETTLED)
        rates = {k: (v - before[k]) / (END - SETTLED) for k, v in counts(cluster).items()}
        databases = cluster.status(0)["epochs"][-1]["databases"]
        loads = [database["usage"]["load_bytes_per_second"] for database in databases]
        cluster.say(
            f"the busiest range has {max(loads) * len(loads) / sum(loads):.2f} times the mean"
        )
        dollars = rates["crossed"] / args.scale * MONTH * 0.02e-9
        cluster.say(
            f"{rates['crossed'] / 1e6:.1f} MB a second cross zones, or ${dollars:.0f} a month at full "
            f"size; {rates['cpu']:.2f} cores, after {before['cpu']:.0f} CPU seconds of the cold start; "
            f"{rates['put']:.0f} PUTs and {rates['get']:.0f} GETs a second; "
            f"the benchmark exits with {bench.wait()}, and bench.log has its figures"
        )


if __name__ == "__main__":
    main()
