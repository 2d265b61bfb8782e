"""The times of a run, which every machine and the report share."""

import dataclasses
import itertools
import random

# A fault also delays the requests that were under way, so its phase begins this much before it.
PHASE_LEAD_S = 2


@dataclasses.dataclass(frozen=True)
class Incident:
    """A surge, three faults and the writers' departure, in seconds after the load begins."""

    cold_until: int
    scale_at: int
    surge_at: int
    join_at: int
    peak_at: int
    slow_at: int
    slow_until: int
    kill_at: int
    pause_at: int
    pause_until: int
    calm_at: int
    leave_at: int
    end_at: int

    def phases(self) -> dict[str, range]:
        starts = {
            "cold": 0,
            "steady": self.cold_until,
            "surge": self.surge_at - PHASE_LEAD_S,
            "join": self.join_at,
            "ramp": (2 * self.join_at + self.peak_at) // 3,
            "peak": self.peak_at,
            "slow": self.slow_at - PHASE_LEAD_S,
            "kill": self.kill_at - PHASE_LEAD_S,
            "pause": self.pause_at - PHASE_LEAD_S,
            "calming": self.calm_at,
            "leaving": self.leave_at - PHASE_LEAD_S,
        }
        return phases_from(starts, self.end_at)


@dataclasses.dataclass(frozen=True)
class ZoneLoss:
    """A steady load on all the writers, of which the last zone's are killed."""

    cold_until: int
    kill_at: int
    recovered_at: int
    end_at: int

    def phases(self) -> dict[str, range]:
        starts = {
            "cold": 0,
            "steady": self.cold_until,
            "zone": self.kill_at - PHASE_LEAD_S,
            "after": self.recovered_at,
        }
        return phases_from(starts, self.end_at)


@dataclasses.dataclass(frozen=True)
class Spell:
    """A time in which a writer's host takes a share of its machine."""

    writer: int
    start: float
    end: float
    stolen: float


@dataclasses.dataclass(frozen=True)
class Scene:
    """Some of the incident's troubles, one after another, on a few writers and at a steady load."""

    acts: dict[str, int]
    """The seconds that each lasts."""
    cold_until: int = 10

    @property
    def end_at(self) -> int:
        return self.cold_until + sum(self.acts.values())

    def phases(self) -> dict[str, range]:
        starts = itertools.accumulate(self.acts.values(), initial=self.cold_until)
        return phases_from({"cold": 0} | dict(zip(self.acts, starts)), self.end_at)

    def times_of(self, act: str) -> range | None:
        """When the act's trouble lasts, if the scene has it."""
        phase = self.phases().get(act)
        return range(phase.start + PHASE_LEAD_S, phase.stop) if phase else None

    def spells(self, writers: int, seed: int) -> list[Spell]:
        """Steal as full runs have met it, with one robbed writer at most times."""
        draws = random.Random(seed)
        spells = []
        if act := self.times_of("steal"):
            start = float(act.start)
            while start < act.stop - 4:
                end = min(start + draws.uniform(3, 18), act.stop - 1)
                spells.append(Spell(draws.randrange(writers), start, end, draws.uniform(0.25, 0.6)))
                start = end + draws.uniform(0, 3)
        return spells


def phases_from(starts: dict[str, int], end_at: int) -> dict[str, range]:
    ends = [*list(starts.values())[1:], end_at]
    return {name: range(start, end) for (name, start), end in zip(starts.items(), ends)}


SCENES = {
    "scene": Scene({"steady": 8, "steal": 32, "kill": 16, "surge": 22}),
    "steady": Scene({"steady": 30}),
    "steal": Scene({"steady": 4, "steal": 44}),
    "faults": Scene({"steady": 4, "slow": 18, "pause": 18, "kill": 16}),
    "surge": Scene({"steady": 20, "surge": 22}),
    "join": Scene({"steady": 20, "surge": 12, "join": 26}),
}

SCHEDULES: dict[str, Incident | ZoneLoss | Scene] = {
    **SCENES,
    # The incident's start, for its 12 founders alone.
    "founders": Scene({"steady": 118, "surge": 22}, cold_until=30),
    "zone-loss": ZoneLoss(cold_until=90, kill_at=210, recovered_at=230, end_at=270),
    "full": Incident(
        cold_until=30,
        scale_at=100,
        surge_at=150,
        join_at=160,
        peak_at=270,
        slow_at=330,
        slow_until=375,
        kill_at=420,
        pause_at=480,
        pause_until=520,
        calm_at=530,
        leave_at=560,
        end_at=600,
    ),
    "rehearsal": Incident(
        cold_until=8,
        scale_at=9,
        surge_at=20,
        join_at=24,
        peak_at=42,
        slow_at=50,
        slow_until=58,
        kill_at=62,
        pause_at=70,
        pause_until=78,
        calm_at=80,
        leave_at=90,
        end_at=100,
    ),
}


@dataclasses.dataclass(frozen=True)
class Cast:
    """Which writers, by their place in the list, play which part."""

    founders: range
    slow: int
    killed: int
    paused: int
    leavers: list[int]

    @classmethod
    def draw(cls, writers: int, seed: int) -> "Cast":
        founders = range(writers // 4)
        slow, killed, paused = random.Random(seed).sample(range(max(writers, 3)), 3)
        # As many stay as there were at first, so an added writer replaces a founder that was killed.
        survivors = [writer for writer in range(writers) if writer != killed]
        return cls(founders, slow, killed, paused, leavers=survivors[len(founders) :])
