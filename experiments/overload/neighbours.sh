#!/usr/bin/env bash
# Runs a command on some cores, beside busy loops of normal priority.
#
#   neighbours.sh 0-7 20 treering-faults run --dir run --faults late-writes --ballast 2000 --crowd 30000
set -euo pipefail
cores=$1 loops=$2
shift 2
trap 'kill $(jobs -p)' EXIT
for _ in $(seq "$loops"); do
  taskset -c "$cores" sh -c 'while :; do :; done' &
done
taskset -c "$cores" "$@"
