# One index of waiters

**Problem.** With 1,000 tenants, [queries waited beside idle cores](bugs/many-tenants-wait-beside-idle-cores.md), and a backlog made its node slower for good. With one, [a timer refused queries](bugs/queries-are-refused-while-a-backlog-drains.md) that would have been answered.

**The limit.** A node with waiting queries has no idle core. Only the excess over its capacity is late, and nothing fails that can be worked off before its client leaves.
