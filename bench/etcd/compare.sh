#!/bin/bash
# Runs one case of the index benchmark on fedstore and on five etcd members, alternately, each time
# on a fresh cluster. It prints one line of JSON per run.
#
#   compare.sh load [RUN_COUNT]   14 sites with shaped links; 20,000 lookups/s and 5,000 changes/s
#   compare.sh peak [RUN_COUNT]   5 sites with unshaped links, as etcd has; closed loops
#
# Both run the load for WARM_UP (5s) before they are measured for DURATION (10s).
set -euo pipefail
case_name=${1:?expected load or peak} run_count=${2:-3} duration=${DURATION:-10s}
cd "$(dirname "$0")"
work=$(mktemp -d)
trap '"$work/fedstore" sim down --dir "$work/sim" >/dev/null 2>&1; rm -rf "$work"' EXIT
go build -o "$work/etcd" .
CGO_ENABLED=0 go build -C ../.. -o "$work/fedstore" ./cmd/fedstore

topology=()
if [ "$case_name" = peak ]; then
	printf 'round_trip_ms = 0\nlink_mbit = 0\n' >"$work/topology.toml"
	printf '[[site]]\nname = "site0%d"\n' 1 2 3 4 5 >>"$work/topology.toml"
	topology=(--topology "$work/topology.toml")
fi
options=(--case "$case_name" --agent-count 2000 --file-count 900000 --warm-up "${WARM_UP:-5s}" --duration "$duration")
for _ in $(seq "$run_count"); do
	echo "etcd $("$work/etcd" "${options[@]}")"
	"$work/fedstore" sim up --dir "$work/sim" --publish-root "$work" "${topology[@]}" >/dev/null
	echo "fedstore $("$work/fedstore" bench index --dir "$work/sim" "${options[@]}" --json)"
	"$work/fedstore" sim down --dir "$work/sim" >/dev/null
	rm -rf "$work/sim"
done
