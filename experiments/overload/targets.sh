#!/usr/bin/env bash
# The figures of docs/overload.md, side by side on a machine of 32 cores, in two minutes.
# Usage: targets.sh NODE_BINARY GENERATOR_BINARY SEED
set -u
here=$(dirname "$0") out=$(mktemp -d)
run() { # name, the generator's cores, script, its flags
  taskset -c "$2" python3 "$here/$3" "$node" --generator "$generator" "${@:4}" >"$out/$1" 2>&1
}
node=$1 generator=$2 seed="--seed $3"
export TREERING_MEMORY=8GiB TREERING_CORES=3

TREERING_MEMORY=16GiB TREERING_CORES=4 run 3-one-machine 12-19 surge.py --port 21000 --nodes 3 \
  --cores 0-11 --limit 130 --bench "$seed --signals metrics --scale 0.25 --dashboards 130 \
  --duration 110s --incident 30s --ramp 60s --phase calm=10s..30s --phase surge=30s..110s" &
run 1-heavy 23-25 heavy.py --port 21100 --cores 20-22 --phases 40 15 40 15 --bench "$seed --scale 0.083" &
(
  export TREERING_CACHE_SIZE=64MiB TREERING_FLUSH_INTERVAL=10s
  flood="--scale 0.083 --duration 52s --incident 20s --ramp 10000s --query-surge 50"
  for queries in 0 17; do
    run "2-flood-$queries" 29-31 surge.py --port 21200 --cores 26-28 --limit 70 \
      --bench "$seed $flood --dashboards $queries --phase surge=20s..52s"
  done
) &
wait
for file in "$out"/*; do
  echo "== ${file##*/}"
  grep -v '^dashboards\|^all writes\|^closed\|^verdict\|cpu_seconds\|^$' "$file" |
    sed -E 's/ +/ /g; s/, most_behind.*//; s/(503).*(.{22})$/\1 \2/'
done
rm -r "$out"
