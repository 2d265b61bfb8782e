#!/bin/bash
# load.sh VARIANT PORT SECONDS BENCH_FLAGS...
# Loads two nodes of a build from build.sh, and prints their CPU seconds, in all and by class of work.
set -uo pipefail
variants=$PWD/target/variants
variant=$1 port=$2 seconds=$3
shift 3
dir=$(mktemp -d)
export TREERING_MEMORY=8GiB TREERING_CORES=4 TREERING_FLUSH_INTERVAL=20s TREERING_QUIET_AFTER=3s
"$variants/$variant" dev --nodes 2 --ranges-per-writer 2 --dir "$dir/data" --port "$port" >"$dir/log" 2>&1 &
dev=$!
for node in "$port" $((port + 1)); do
    curl -sf --retry 60 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$node/ready" >/dev/null
done
"$variants/usual" bench --cluster "$dir/data/cluster.json" --steps send --duration "${seconds}s" \
    --settle 22s "$@" >"$dir/bench" 2>&1
curl -s "http://127.0.0.1:$port/metrics" "http://127.0.0.1:$((port + 1))/metrics" | awk -v name="$variant" '
    /^process_cpu_seconds_total/ { all += $2 }
    /^treering_compactions_total/ { compactions += $2 }
    /^treering_class_cpu_seconds_total/ { split($1, quoted, "\""); by[quoted[2]] += $2 }
    END {
        printf "%s: all %.1f, flush %.1f, compaction %.1f (%d jobs), takeover %.1f, queries %.1f\n", name, all,
            by["flush"], by["compaction"], compactions, by["takeover"], by["cheap"] + by["heavy"]
    }'
grep '^dashboards  ' "$dir/bench" | tr -s ' '
kill -INT $dev
wait $dev
rm -r "$dir"
