"""What a record takes on its way to another zone, and what other compression would leave of that.

One gateway takes its full twelfth of Larkspur for six owners, so that parts have their real size. The
parts of lines and spans are then read back from the logs. It needs `pip install boto3 zstandard`.
"""

import collections
import re
import time

import boto3
import zstandard
from cluster import Cluster, arguments, call

OWNERS = 6
RATES = {"logs": 250e3 / 12, "traces": 400e3 / 12, "metrics": 3e6 / 12}
FRAME = b"\x28\xb5\x2f\xfd"


def crossed(cluster):
    metrics = call(cluster.port(OWNERS), "GET", "/metrics")[1].decode()
    return float(re.findall(r"^treering_cross_zone_bytes_total (\S+)", metrics, re.MULTILINE)[0])


def logged_parts(cluster, known):
    """By log, the plain parts of each slot that is not `known`."""
    keys = {"aws_access_key_id": "zones", "aws_secret_access_key": "treering-dev-secret"}
    url = f"http://127.0.0.1:{cluster.store_ports[0]}"
    store = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)
    logs = collections.defaultdict(list)
    for page in store.get_paginator("list_objects_v2").paginate(
        Bucket="treering", Prefix="many/writer"
    ):
        for key in (own["Key"] for own in page["Contents"] if own["Key"] not in known):
            known.add(key)
            rest, parts = store.get_object(Bucket="treering", Key=key)["Body"].read(), []
            while FRAME in rest:
                frame = zstandard.ZstdDecompressor().decompressobj()
                parts.append(frame.decompress(rest[rest.index(FRAME) :]))
                rest = frame.unused_data
            logs[key.rsplit("/", 1)[0]].append(parts)
    return list(logs.values())


def compressed_bytes(logs, unit, level):
    total = 0
    for slots in logs:
        window = {"window_log": 23} if unit == "connection" else {}
        parameters = zstandard.ZstdCompressionParameters.from_level(level, **window)
        apart = zstandard.ZstdCompressor(level)
        stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
        for parts in slots:
            if unit == "part":
                total += sum(len(apart.compress(part)) for part in parts)
            elif unit == "message":
                total += len(apart.compress(b"".join(parts)))
            else:
                total += len(stream.compress(b"".join(parts)))
                total += len(stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
    return total


def main():
    parser = arguments(__doc__)
    parser.set_defaults(latency="1ms")
    with Cluster(parser.parse_args()) as cluster:
        cluster.init([(time.time() - 3600, 48)])
        cluster.start(range(OWNERS), lambda _: ["--memory", "3GiB", "--cores", "1", "--zone", "a"])
        cluster.start([OWNERS], lambda _: ["--memory", "3GiB", "--roles", "gateway", "--zone", "b"])
        known = set()
        for signal, rate in RATES.items():
            start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 8))
            flags = f"--url http://127.0.0.1:{cluster.port(OWNERS)} --scale 1 --part 1/12"
            flags += (
                f" --signals {signal} --start {start} --duration 32s --dashboards 0 --settle 0s"
            )
            bench = cluster.spawn("bench", "bench", *flags.split())
            time.sleep(26)
            before = crossed(cluster)
            time.sleep(12)
            each = (crossed(cluster) - before) / 12 / rate
            assert bench.wait() == 0
            cluster.say(f"{signal}: {each:.1f} bytes a record, with heads and replies")
            logs = [] if signal == "metrics" else logged_parts(cluster, known)
            for unit in ("part", "message", "connection") if logs else ():
                for level in (1, 3, 9):
                    began, size = time.process_time(), compressed_bytes(logs, unit, level)
                    micros = (time.process_time() - began) * 1e6 / rate / 32
                    cluster.say(
                        f"  zstd {level} by {unit}: {size / rate / 32:.1f}, {micros:.2f} us"
                    )


if __name__ == "__main__":
    main()
