#!/bin/bash
# Times `fetch` of 100,000 small files at 10 Gbit/s and 40 ms, from the origin and from fragments, and checks every
# byte. The clients alternate on one federation of 14 sites.
#
# usage: bench/small-files.sh BINARY [OTHER_CLIENT_BINARY...]
# RUN_COUNT (3) is read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
mapfile -t clients < <(realpath "$@")
cd "$work_directory"
python3 "$bench_directory/generate.py" data 1 100000
printf 'link_mbit = 10000\nround_trip_ms = 40\n' | start_simulation
run_as site01-user publish data/small --name small >/dev/null 2>&1
run_as site01-user protect small: >/dev/null
share_collection small
for _ in $(seq "${RUN_COUNT:-3}"); do
  for source in origin durable; do
    for client in "${clients[@]}"; do
      # No output is deleted meanwhile, because ext4 without a journal searches slowly past the inodes of deleted files.
      output=$(mktemp -d -p .)
      sync -f .
      TIMEFORMAT="$(basename "$client") $source: %2R s, %1U + %1S CPU-s"
      time "$client" --profile sim/profiles/site14-user fetch small-study: "$output" --source $source >/dev/null
      diff -r data/small "$output/small"
    done
  done
done
