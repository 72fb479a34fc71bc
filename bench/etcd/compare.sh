#!/bin/bash
# Runs one case of the index benchmark on fedstore and on five etcd members, alternately, each time
# on a fresh cluster. It prints one line of JSON per run.
#
#   compare.sh load [RUN_COUNT]   14 sites with shaped links; 20,000 lookups/s and 5,000 changes/s
#   compare.sh peak [RUN_COUNT]   5 sites with unshaped links, as etcd has; closed loops
#
# Both run the load for WARM_UP (5s) before they are measured for DURATION (10s), with
# AGENT_COUNT (2000) publishers of FILE_COUNT (900000) files.
set -euo pipefail
case_name=${1:?expected load or peak} run_count=${2:-3} duration=${DURATION:-10s}
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/../simulation.sh"
build_binary
go build -C "$bench_directory/etcd" -o "$work_directory/etcd" .

topology=
if [ "$case_name" = peak ]; then topology=$(print_unshaped_links && print_sites 5); fi
options=(--case "$case_name" --agent-count "${AGENT_COUNT:-2000}" --file-count "${FILE_COUNT:-900000}" --warm-up "${WARM_UP:-5s}" --duration "$duration")
for _ in $(seq "$run_count"); do
	echo "etcd $("$work_directory/etcd" "${options[@]}")"
	start_simulation <<<"$topology"
	echo "fedstore $("$fedstore" bench index --dir "$work_directory/sim" "${options[@]}" --json)"
	remove_simulation
done
