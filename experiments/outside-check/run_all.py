"""Runs every scenario of `treering-faults` and every script here, several at once, each with its own seed.

FOLDER keeps each run's output, and the whole folder of a run that failed. Exits with 1 if any did.
"""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from processes import arguments

PROBES = "--probes staleness,failover,otlp,lines,trace,late-tail,access-log,sources,rule"
# The longest come first.
RUNS = {
    "zones": "lost_zones.py --seconds 420",
    "zones-upgraded": "lost_zones.py --seconds 300 --active-zone --old-binary {old}",
    "archive": "late_records.py",
    "archive-upgraded": "late_records.py --old-binary {old}",
    "mixed": f"mixed --duration 5m {PROBES}",
    "promotions": f"promotions --duration 5m {PROBES}",
    "promotions-unflushed": "promotions --duration 4m --flush-interval 2m",
    "backlogs": "backlogs.py",
    "model": "against_model.py --quiet-after 1h",
    "model-compacted": "against_model.py",
    "cutovers": "cutovers --duration 4m --crowd 30000",
    "upgrade": f"upgrade --duration 2m --old-binary {{old}} {PROBES}",
    "rolling-upgrade": "rolling-upgrade --duration 2m --old-binary {old}",
    "split-roles": "mixed --nodes 6 --split-roles --secure",
    "alerts": "alerts --alertmanager {alertmanager}",
    **{name: f"{name} {PROBES}" for name in ("zombie", "late-records")},
    **{name: name for name in ("frozen", "damage", "loss", "deletion", "exodus", "elastic")},
    **{name: name for name in ("churn", "long-absence", "cut-links", "minority", "unaware-owners")},
    "hot-selectors": "hot_selectors.py",
    "shortcuts": "shortcuts.py",
    "shortcuts-in-bulk": "shortcuts.py --bulk 10 --ranges 1 2 --only lines spans sums",
    "lost-volumes": "lost_volumes.py",
    "edge-twins": "edge_twins.py",
    "teams-and-keys": "teams_and_keys.py",
    "teams-and-old-keys": "teams_and_keys.py --keys by-name",
    "long-ranges": "long_ranges.py",
    "moving": "moving.py",
    "longer-retention": "longer_retention.py",
    "shared-prefix": "shared_prefix.py",
    "rights": "rights.py",
}
TIMED = {name: name for name in ("recovery", "leases")}


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--checker", required=True, help="the treering-faults program")
    parser.add_argument("--old-binary", required=True)
    parser.add_argument("--alertmanager", default="prometheus-alertmanager")
    parser.add_argument("--at-once", type=int, default=6, help="each needs a core, and 40 ports")
    parser.add_argument("--only", nargs="+", default=RUNS, help="timed runs must be named here")
    args = parser.parse_args()

    def run(number: int, name: str) -> bool:
        text = (RUNS | TIMED)[name].format(old=args.old_binary, alertmanager=args.alertmanager)
        first, *flags = text.split()
        folder, port, seed = args.folder / name, str(args.port + 40 * number), args.seed + number
        if first.endswith(".py"):
            command = [
                sys.executable,
                str(Path(__file__).with_name(first)),
                args.binary,
                folder,
                port,
            ]
        else:
            command = [args.checker, "run", "--scenario", first, "--binary", args.binary]
            command += ["--dir", folder, "--port", port]
        began = time.time()
        with open(args.folder / f"{name}.txt", "w") as log:
            code = subprocess.call([*command, *flags, f"--seed={seed}"], stdout=log, stderr=log)
        outcome = "FAILED" if code else "held"
        print(f"{name}, seed {seed}: {outcome} in {time.time() - began:.0f} s", flush=True)
        if not code:
            shutil.rmtree(folder, ignore_errors=True)
        return not code

    args.folder.mkdir(parents=True)
    with ThreadPoolExecutor(args.at_once) as pool:
        outcomes = list(pool.map(run, range(len(args.only)), args.only))
    return all(outcomes)


if __name__ == "__main__":
    sys.exit(not main())
