#!/bin/bash
# Measures how the index grows, on a fresh simulation for each size. It prints one line of JSON per run.
#
#   index.sh entries [COUNT...]   three sites, each with its share of the 14-site load; one rescan of
#                                 COUNT files, then SIGKILL and restart of a core
#   index.sh sites [COUNT...]     COUNT sites and 2,000 agents: idle, and all agents reconnecting
#                                 under 20,000 lookups/s and 5,000 changes/s
set -euo pipefail
dimension=${1:?expected entries or sites}
shift
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
build_binary

# run_case prints the label $1 and the result of `bench index` with the other arguments.
run_case() {
	printf '%s ' "$1"
	"$fedstore" bench index --dir "$work_directory/sim" --json "${@:2}"
}

case $dimension in
entries)
	(($#)) || set -- 1000000 10000000 50000000
	for count; do
		print_sites 3 | start_simulation
		run_case "$count entries" --case rescan --large-file-count "$count" --agent-count 429 --file-count 4290 --lookup-rate 4300 --duration 1s
	done
	;;
sites)
	(($#)) || set -- 14 28 50
	for count; do
		print_sites "$count" | start_simulation
		run_case "$count sites, idle" --lookup-rate 0 --change-rate 0 --duration 5s
		run_case "$count sites, reconnect" --case reconnect --agent-count 2000 --file-count 900000
	done
	;;
*)
	echo "the dimension is $dimension, expected entries or sites" >&2
	exit 2
	;;
esac
