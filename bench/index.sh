#!/bin/bash
# Measures how the index grows, on a fresh simulation for each size. It prints one line of JSON per run.
#
#   index.sh entries [COUNT...]   three sites, each with its share of the 14-site load; one rescan of
#                                 COUNT files, then SIGKILL and restart of a core
#   index.sh sites [COUNT...]     COUNT sites and 2,000 agents: idle, and all agents reconnecting
#                                 under 20,000 lookups/s and 5,000 changes/s
#   index.sh large COUNT          one replica on one disk, with COUNT entries of 2,000 agents under the
#                                 whole load; the core runs in the memory control group CORE_CGROUP, if set,
#                                 and with EVICT_TABLES=1 its tables leave the page cache twice a second
#
# FEDSTORE_BINARY names a binary to use instead of a new build.
set -euo pipefail
dimension=${1:?expected entries, sites or large}
shift
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
if [[ -v FEDSTORE_BINARY ]]; then select_binary "$FEDSTORE_BINARY"; else build_binary; fi

# run_case prints the label $1 and the result of `bench index` with the other arguments.
run_case() {
	printf '%s ' "$1"
	"$fedstore" bench index --dir "$work_directory/sim" --json "${@:2}"
}

# remove_second_copy SITE_DIRECTORY leaves a stopped core one disk for its replica. Its keys still need the others.
remove_second_copy() {
	local directory
	for directory in "$1"/metadata2/core "$1"/disk*/core; do
		rm -rf "$directory/raft"
		mkdir -p "$directory"
		touch "$directory/raft"
	done
}

# evict_tables drops the tables of site01's core from the page cache twice a second, for as long as the simulation exists.
evict_tables() {
	while sleep 0.5 && [[ -d $work_directory/sim ]]; do
		python3 - "$work_directory/sim/sites/site01" <<-'PYTHON' || true # A table may vanish meanwhile.
			import os, pathlib, sys
			for path in list(pathlib.Path(sys.argv[1]).rglob("*.sst")):
			  if path.exists():
			    with path.open() as table:
			      os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
		PYTHON
	done 2>/dev/null
}

# confine_core moves each process of site01's core into CORE_CGROUP, for as long as the simulation exists.
confine_core() {
	local pid confined_pid=
	while sleep 0.02 && [[ -d $work_directory/sim ]]; do
		if read -r pid _ <"$work_directory/sim/run/site01-core.pid" && [[ $pid != "$confined_pid" ]]; then
			echo "$pid" >"$CORE_CGROUP/cgroup.procs" && confined_pid=$pid
		fi
	done 2>/dev/null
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
large)
	{ print_unshaped_links && print_sites 1; } | start_simulation
	run_simulator fault kill site01-core >/dev/null
	remove_second_copy "$work_directory/sim/sites/site01"
	run_simulator fault start site01-core >/dev/null
	if [[ -v CORE_CGROUP ]]; then
		confine_core &
		sleep 1
		[[ -n $(<"$CORE_CGROUP/cgroup.procs") ]] || { echo "the core cannot join CORE_CGROUP=$CORE_CGROUP" >&2 && exit 1; }
	fi
	if [[ -v EVICT_TABLES ]]; then evict_tables & fi
	run_case "$1 entries" --case large --file-count "$1" --agent-count 2000 --warm-up "${WARM_UP:-60s}" --duration "${DURATION:-60s}"
	;;
*)
	echo "the dimension is $dimension, expected entries, sites or large" >&2
	exit 2
	;;
esac
