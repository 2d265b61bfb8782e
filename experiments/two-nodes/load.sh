#!/bin/bash
# load.sh BINARY PORT SECONDS BENCH_FLAGS...
# Loads two nodes, and prints their CPU seconds by class of work, their page faults and their peak memory.
# BENCH names another binary to send the load. Run two at once on the same cores, so that they share the noise.
set -uo pipefail
treering=$1 port=$2 seconds=$3
shift 3
dir=$(mktemp -d)
export TREERING_MEMORY=8GiB TREERING_CORES=4 TREERING_FLUSH_INTERVAL=${FLUSH:-15s} TREERING_QUIET_AFTER=3s
"$treering" dev --nodes 2 --ranges-per-writer "${RANGES:-2}" --dir "$dir/data" --port "$port" >"$dir/log" 2>&1 &
dev=$!
for node in "$port" $((port + 1)); do
    curl -sf --retry 60 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$node/ready" >/dev/null
done
"${BENCH:-$treering}" bench --cluster "$dir/data/cluster.json" --steps send --duration "${seconds}s" \
    --settle "${SETTLE:-12s}" "$@" >"$dir/bench" 2>&1
faults=0 peak_kib=0
for pid in $(jq '.nodes[].pid' "$dir/data/cluster.json"); do
    faults=$((faults + $(cut -d' ' -f10 "/proc/$pid/stat")))
    peak_kib=$((peak_kib + $(awk '/VmHWM/ { print $2 }' "/proc/$pid/status")))
done
curl -s "http://127.0.0.1:$port/metrics" "http://127.0.0.1:$((port + 1))/metrics" | awk '
    /^process_cpu_seconds_total/ { all += $2 }
    /^treering_cache_bytes/ { cache += $2 }
    /^treering_class_cpu_seconds_total/ { split($1, quoted, "\""); by[quoted[2]] += $2 }
    END {
        printf "CPU %.2f: flush %.2f, compaction %.2f, queries %.2f; cache %d MiB; ", all,
            by["flush"], by["compaction"], by["cheap"] + by["heavy"], cache / 2 ^ 20
    }'
echo "$faults faults; peak $((peak_kib / 1024)) MiB"
kill -INT $dev
wait $dev
rm -r "$dir"
