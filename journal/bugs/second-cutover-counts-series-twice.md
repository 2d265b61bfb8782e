# Series counted twice after a second cutover

**Found by.** The outside test of metrics.

**How it showed.** Two epochs were cut inside one hot metric, and then a node joined. `sum(x)` was 5% too high, and `count_over_time` failed with
"same labelset".

**Cause.** A worker chooses series by the families of all its keys, and checks a series' own key only in families that it shares with other
workers. That set was worked out from the worker's keys *within the database*. A family of which the worker had keys only in another
database was therefore taken for wholly its own, and came along in any block of labels that was fetched for a neighbouring family.

**Fix.** `shared_families` starts from the edges of all of the worker's keys, and keeps each family of which the database holds a key that
the worker does not.

**Test.** `cutovers::each_series_is_whole_in_one_shard_however_epochs_and_workers_cut_the_keys`: 40 seeds of four epochs, each cut at random
eighths of three names' families, dealt to two to five workers. It compares samples, listings and label values, from memory and from
files. It failed before the fix.

**Cost.** None where workers and databases have the same edges.

**Why it was missed.** The tests' epochs had equal ranges, which never part a family, and their workers had one interval each. `Local::cut` now takes any
edges.
