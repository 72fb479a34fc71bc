#!/bin/bash
# Times `fetch` of new random files from the origin and from fragments, on a new federation of 14 sites
# with unshaped links, and checks every byte. CPU time is that of the client and all nodes, without the
# simulator's proxies. Needs jq, python3 and taskset.
#
# usage: bench/fetch.sh BINARY
# LARGE_MIB (1024), SMALL_COUNT (5000), READ_COUNT (3) and CLIENT_CORES (a CPU list; default all) are
# read from the environment. Only the first read of fragments comes from the disks.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
python3 "$bench_directory/generate.py" data "${LARGE_MIB:-1024}" "${SMALL_COUNT:-5000}"
print_unshaped_links | start_simulation
get_cpu_seconds() { run_simulator status --json | jq -c '[.sites[].processes[]] | group_by(.role) | map({(.[0].role): (map(.cpu_seconds) | add)}) | add'; }

for shape in large small; do
  run_as site01-user publish "data/$shape" --name $shape >/dev/null
  run_as site01-user protect $shape: >/dev/null
  share_collection $shape
done
TIMEFORMAT='[%R, %U, %S]'
for shape in large small; do
  for source in origin durable; do
    for _ in $(seq "${READ_COUNT:-3}"); do
      sync -f .
      output=$(mktemp -d -p .) before=$(get_cpu_seconds)
      times=$({ time ${CLIENT_CORES:+taskset -c $CLIENT_CORES} "$fedstore" --profile sim/profiles/site14-user fetch $shape-study: "$output" --source $source >/dev/null 2>&1; } 2>&1)
      after=$(get_cpu_seconds)
      diff -r "data/$shape" "$output/$shape"
      find "$output" -type f -size +1M -delete # ext4 is slow to reuse the inodes of many deleted files.
      jq -nr --arg name "$shape $source" --argjson times "$times" --argjson before "$before" --argjson after "$after" '
        def round_cents: . * 100 | round / 100;
        {client: ($times[1] + $times[2])} + ($after | with_entries(.value -= $before[.key])) |
        "\($name): \($times[0] | round_cents) s, \(add | round_cents) CPU-s (\(to_entries | map("\(.key) \(.value | round_cents)") | join(", ")))"'
    done
  done
done
