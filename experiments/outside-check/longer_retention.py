"""Once `treering limits` has confirmed a longer retention, the former one must take nothing more."""

import sys
import time

from processes import Processes, arguments


def main() -> bool:
    with Processes(arguments(__doc__).parse_args(), "--memory 1GiB") as cluster:
        cluster.start(0)
        path, client = cluster.folder / "limits.yaml", cluster.client(0, "shop")
        for period in "1h", "24h":
            path.write_text(f"limits: {{retention_period: {period}}}")
            code, text = cluster.run("limits", str(path), "--delete-older", "--url", cluster.url(0))
            assert code == 0, text
        edge = int(time.time()) - 3600
        lines = [[f"{edge + n}000000001", f"line {n}"] for n in range(2, 62)]
        assert client.lines({"job": "a"}, lines)[0] == 204
        time.sleep(35)
        reply = client.json("/loki/api/v1/query", query='count_over_time({job="a"}[2h])')
        left = int(reply["data"]["result"][0]["value"][1])
        print(f"{left} of {len(lines)} acknowledged lines are left")
    return left == len(lines)


if __name__ == "__main__":
    sys.exit(not main())
