#!/bin/bash
# Times `fetch` of new random files from the origin and from fragments, on a new federation of 14 sites
# with unshaped links, and checks every byte. CPU time is that of the client and all nodes, without the
# simulator's proxies. Needs jq, python3 and taskset.
#
# usage: bench/fetch.sh BINARY
# LARGE_MIB (1024), SMALL_COUNT (5000), READ_COUNT (3) and CLIENT_CORES (a CPU list; default all) are
# read from the environment. Only the first read of fragments comes from the disks.
set -euo pipefail
binary=$(realpath "$1") directory=$(mktemp -d)
trap '"$binary" sim down --dir "$directory/sim" >/dev/null 2>&1; rm -rf "$directory"' EXIT
python3 "$(dirname "$0")/generate.py" "$directory/data" "${LARGE_MIB:-1024}" "${SMALL_COUNT:-5000}"
cd "$directory"
printf 'link_mbit = 0\nround_trip_ms = 0\n' >topology.toml
"$binary" sim up --dir sim --topology topology.toml --publish-root data >/dev/null 2>&1
run_as_owner() { "$binary" --profile sim/profiles/site01-user "$@" >/dev/null 2>&1; }
get_cpu_seconds() { "$binary" sim status --dir sim --json | jq -c '[.sites[].processes[]] | group_by(.role) | map({(.[0].role): (map(.cpu_seconds) | add)}) | add'; }

for shape in large small; do
  run_as_owner publish "data/$shape" --name $shape
  run_as_owner protect $shape:
  run_as_owner project create $shape-study
  run_as_owner project add $shape-study $shape:
  run_as_owner grant $shape-study researcher@site14
done
TIMEFORMAT='[%R, %U, %S]'
for shape in large small; do
  for source in origin durable; do
    for _ in $(seq "${READ_COUNT:-3}"); do
      sync -f .
      output=$(mktemp -d -p .) before=$(get_cpu_seconds)
      times=$({ time ${CLIENT_CORES:+taskset -c $CLIENT_CORES} "$binary" --profile sim/profiles/site14-user fetch $shape-study: "$output" --source $source >/dev/null 2>&1; } 2>&1)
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
