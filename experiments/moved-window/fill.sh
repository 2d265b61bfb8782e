#!/usr/bin/env bash
# One node with 31 days of samples in 11 epochs, at 6 s scrapes and with pods replaced daily. It then
# goes on taking samples while move.py moves windows over them.
#
# Usage: fill.sh TREERING BENCH DIR PORT SCALE
set -euo pipefail
treering=$1 bench=$2 dir=$3 port=$4 scale=$5
day=86400
start=$((EPOCHSECONDS - 31 * day))
history=$(for i in $(seq 0 10); do echo "$(date -u -d "@$((start + i * 31 * day / 11))" +%FT%TZ)=4"; done | paste -sd,)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT
TREERING_RETENTION=40d TREERING_QUIET_AFTER=10s TREERING_FLUSH_INTERVAL=30s \
  "$treering" dev --nodes 1 --dir "$dir" --port "$port" --store-latency 20ms..200ms --history "$history" &
pids+=($!)
until [ -f "$dir/cluster.json" ]; do sleep 0.2; done
sleep 5
data=(--cluster "$dir/cluster.json" --signals metrics --scale "$scale" --pod-lifetime 24h --steps send)
"$bench" bench "${data[@]}" --start "$(date -u -d "@$start" +%FT%TZ)" --duration 31d --flat-out \
  --request-size 20000,1,1 --in-flight 64 --settle 60s
"$bench" bench "${data[@]}" --duration 5m --dashboards 0 >/dev/null 2>&1 &
pids+=($!)
sleep 10
python3 "$(dirname "$0")/move.py" "http://127.0.0.1:$port"
