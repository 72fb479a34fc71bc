#!/bin/bash
# Measures a federation of 50 sites on packet-level links, which need root. It needs jq.
#
# usage: bench/sites.sh BINARY join [SITE_COUNT]
#        bench/sites.sh BINARY turnaround SITE_COUNT [FLAG...]
#
# join grows 14 sites by three at a time, so that each step adds a key, and the last site joins alone. It prints the
# seconds until every site holds a share of every key, and the CPU seconds of all nodes.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"

print_topology() {
  printf 'round_trip_ms = 40\nlink_mbit = 250\n[packets]\n'
  print_sites "$1"
}

get_cpu_seconds() { run_simulator status --json | jq -s '[.. | .cpu_seconds? | numbers] | add | round'; }

# join_sites FIRST LAST adds those sites at the same time, and prints the result.
join_sites() {
  local number status start_cpu_seconds start_time pids=()
  start_cpu_seconds=$(get_cpu_seconds) start_time=$SECONDS
  for number in $(seq "$1" "$2"); do
    run_simulator add-site "site$number" >/dev/null &
    pids+=($!)
  done
  for number in "${pids[@]}"; do wait "$number"; done
  until status=$(nsenter --net="$work_directory/sim/namespaces/site01" "$fedstore" --profile "$work_directory/sim/profiles/site01-admin" status --json) &&
    jq -e ".durable_writes_ready and (.key_holders | length) == $2" <<<"$status" >/dev/null; do
    ((SECONDS - start_time < 300)) || { echo "sites $1 to $2 hold no shares after 300 s" >&2; return 1; }
    sleep 0.5
  done
  echo "sites $1 to $2: $(jq '.keys | length' <<<"$status") keys, $((SECONDS - start_time)) s, $(($(get_cpu_seconds) - start_cpu_seconds)) CPU-s"
}

case $2 in
join)
  site_count=${3:-50}
  print_topology 14 | start_simulation
  for first in $(seq 15 3 $((site_count - 1))); do join_sites "$first" $((first + 2 < site_count ? first + 2 : site_count - 1)); done
  join_sites "$site_count" "$site_count"
  ;;
turnaround)
  print_topology "$3" >"$work_directory/topology.toml"
  "$fedstore" bench turnaround --topology "$work_directory/topology.toml" --second-round=false "${@:4}"
  ;;
*)
  echo "mode $2 is unknown, expected join or turnaround" >&2
  exit 2
  ;;
esac
