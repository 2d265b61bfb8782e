"""Loads the folders that the machines of a run have left."""

import contextlib
import dataclasses
import gzip
import itertools
import json
import pathlib

Totals = dict[str, float]


@dataclasses.dataclass
class Machine:
    folder: pathlib.Path
    part: dict
    """The arguments of play.py, with the machine's role and cores."""
    totals: dict[int, Totals]
    """What the machine and its process had used by each second."""
    metrics: dict[int, Totals]
    """A writer's /metrics, at the seconds at which it answered."""

    @classmethod
    def load(cls, folder: pathlib.Path) -> "Machine":
        machine = cls(folder, json.loads((folder / "part.json").read_text()), {}, {})
        # The file has no end if the run was cut short.
        with gzip.open(folder / "totals.jsonl.gz", "rt") as file, contextlib.suppress(EOFError):
            for reading in map(json.loads, file):
                machine.totals[reading["second"]] = reading["totals"]
                if reading.get("metrics"):
                    machine.metrics[reading["second"]] = reading["metrics"]
        return machine

    @property
    def name(self) -> str:
        return self.part["me"]

    def of_one_process(self, seconds: range) -> range:
        """The part of `seconds` since the process last started, since it then counts from nothing."""
        used = [
            (at, totals["process:page_faults"])
            for at, totals in self.totals.items()
            if totals.get("process:resident") and seconds.start <= at <= seconds.stop
        ]
        starts = [at for (_, before), (at, now) in itertools.pairwise(used) if now < before]
        return range(max(starts, default=seconds.start), seconds.stop)

    def use(self, seconds: range) -> Totals:
        """What it used a second, while its process ran."""
        running = {
            at: totals for at, totals in self.totals.items() if totals.get("process:resident")
        }
        return rates(running, self.of_one_process(seconds))

    def counts(self, seconds: range) -> Totals:
        """How fast its /metrics rose."""
        return rates(self.metrics, self.of_one_process(seconds))


def rates(readings: dict[int, Totals], seconds: range) -> Totals:
    """The rise a second between the first and last readings that lie in `seconds` or end it."""
    times = [at for at in readings if seconds.start <= at <= seconds.stop]
    if len(times) < 2:
        return {}
    first = readings[times[0]]
    return {
        name: (value - first.get(name, 0)) / (times[-1] - times[0])
        for name, value in readings[times[-1]].items()
    }


def added(all_totals: list[Totals], prefix: str) -> Totals:
    """Adds up the values whose names have the prefix, by the rest of the name or its first label."""
    sums: Totals = {}
    for totals in all_totals:
        for name, value in totals.items():
            if name.startswith(prefix):
                rest = name.removeprefix(prefix)
                key = rest.split('"')[1] if '"' in rest else rest
                sums[key] = sums.get(key, 0) + value
    return sums
