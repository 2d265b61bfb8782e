#!/usr/bin/env bash
# Backfills DAYS of a few pods into one node, and prints its CPU for some long queries.
# Usage: measure.sh TREERING NEW_DIR PORT DAYS [BENCH FLAGS]
set -euo pipefail
treering=$1 dir=$2 url=http://127.0.0.1:$3 days=$4
TREERING_QUIET_AFTER=5s TREERING_FLUSH_INTERVAL=20s "$treering" dev --nodes 1 --dir "$dir" --port "$3" >/dev/null 2>&1 &
trap 'kill $!; wait' EXIT
until [ -f "$dir/cluster.json" ]; do sleep 0.2; done
pid=$(jq '.nodes[0].pid' "$dir/cluster.json") end=$((EPOCHSECONDS / 3600 * 3600))
start=$((end - days * 86400))
cpu_ms() { awk '{ print ($14 + $15) * 10 }' "/proc/$pid/stat"; }
"${BENCH:-$treering}" bench --url "$url" --scale 0.00005 --signals metrics --flat-out --steps send --settle 1s \
  --start "$(date -u -d @$start +%FT%TZ)" --duration "${days}d" --request-size 10000,1,1 "${@:5}" 2>/dev/null | grep '^samples'
quiet=0 last=0
while ((quiet < 30)); do
  sleep 1
  quiet=$(($(cpu_ms) - last < 100 ? quiet + 1 : 0)) last=$(cpu_ms)
done
echo "writing and compacting: $last ms"
curl -s "$url/admin/status" >"$dir/status.json"
ask() {
  local before sum
  before=$(cpu_ms)
  for _ in 1 2 3 4 5; do
    sum=$(curl -fsSG -H 'X-Scope-OrgID: bench' -H 'Cache-Control: no-store' "$url/api/v1/$2" "${@:3}" | wc -c)
  done
  echo "$((($(cpu_ms) - before) / 5)) ms, $sum bytes: $1"
}
for query in 'sum by (cluster) (rate(http_requests_total[1h]))' 'sum by (cluster) (rate(http_requests_total[1h15s]))' \
  'sum by (le) (rate(http_request_duration_seconds_bucket[1h]))' 'sum by (le) (rate(http_request_duration_seconds_bucket[5m]))' \
  'sum by (le) (rate(http_request_duration_seconds_bucket[30m]))' 'sum by (__name__) ({__name__=~"go_.*|process_.*"})'; do
  ask "$query" query_range --data-urlencode "query=$query" -d "start=$start&end=$end&step=3600"
done
ask 'pods of a past hour' label/pod/values -d "start=$((end - 90000))&end=$((end - 86400))"
