"""The load of the fullest node, for each way of choosing standbys, if queries are routed perfectly.

It is a model, and runs no cluster. journal/ring-of-standbys.md has the results.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

SEEDS = 200
ROUNDS = 60
LOST_NODE = 0

# From an owner, the position of a database among its owner's, and the number of nodes.
LAYOUTS: dict[str, Callable[[int, int, int], int]] = {
    "pairs": lambda owner, _position, _nodes: owner ^ 1,
    "ring": lambda owner, _position, nodes: (owner + 1) % nodes,
    "spread": lambda owner, position, nodes: (owner + 1 + 2 * position) % nodes,
}


@dataclass
class Phase:
    name: str
    nodes: int
    databases_each: int
    query_cores: float
    owning_cores_each: float
    following_cores_each: float


def highest_load(phase: Phase, layout: str, is_one_lost: bool, seed: int) -> float:
    draw = random.Random(seed)
    weights = [draw.lognormvariate(0, 1) for _ in range(phase.nodes * phase.databases_each)]
    loads = [0.0] * phase.nodes
    splits = []
    for index, weight in enumerate(weights):
        owner, position = divmod(index, phase.databases_each)
        pair = [owner, LAYOUTS[layout](owner, position, phase.nodes)]
        holders = [node for node in pair if not (is_one_lost and node == LOST_NODE)]
        cores = weight * phase.query_cores / sum(weights)
        loads[holders[0]] += phase.owning_cores_each / phase.databases_each + cores
        if len(holders) == 2:
            loads[holders[1]] += phase.following_cores_each / phase.databases_each
            splits.append({holders[0]: cores, holders[1]: 0.0})
    for _ in range(ROUNDS):
        for split in splits:
            low, high = sorted(split, key=lambda node: loads[node])
            shifted = min(split[high], (loads[high] - loads[low]) / 2)
            for node, change in [(low, shifted), (high, -shifted)]:
                split[node] += change
                loads[node] += change
    return max(loads)


for phase in [Phase("surge", 12, 4, 12, 0.8, 0.25), Phase("peak", 48, 2, 20, 0.6, 0.2)]:
    for is_one_lost in [False, True]:
        for layout in LAYOUTS:
            found = sorted(highest_load(phase, layout, is_one_lost, seed) for seed in range(SEEDS))
            figures = f"median {found[SEEDS // 2]:.2f}, p90 {found[SEEDS * 9 // 10]:.2f} cores"
            print(f"{phase.name}{', one lost' * is_one_lost}, {layout}: {figures}")
