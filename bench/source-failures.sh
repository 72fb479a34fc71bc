#!/bin/bash
# Times `fetch` of 100 MB over links of 100 Mbit/s and 60 ms, whose origin or busiest store is killed, suspended or slowed
# to 1 Mbit/s after 3 s. It checks every byte. Neither site votes, so no election adds to the times. Needs jq.
#
# usage: bench/source-failures.sh BINARY
# RUN_COUNT (3) is read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
mkdir -p data/set
for index in $(seq 8); do head -c 12500000 /dev/urandom >"data/set/$index"; done
printf 'link_mbit = 100\nround_trip_ms = 60\n' | start_simulation
learners=$(run_as site01-admin status --json | jq -c '.key_holders - .voters')
origin=$(jq -r '.[0]' <<<"$learners") reader=$(jq -r '.[-1]' <<<"$learners")
{
  run_as "$origin-user" publish data/set --name set
  run_as "$origin-user" protect set:
  run_as "$origin-user" project create study
  run_as "$origin-user" project add study set:
  run_as "$origin-user" grant study "researcher@$reader"
} >/dev/null 2>&1

# time_fetch SOURCE [FAULT...] prints the seconds of a fetch during which FAULT is injected.
time_fetch() {
  (($# == 1)) || { sleep 3 && run_simulator fault "${@:2}" >/dev/null; } &
  TIMEFORMAT="$*: %2R s"
  time run_as "$reader-user" fetch study: output --source "$1" >/dev/null 2>&1
  wait $!
  diff -r data/set output/set
  rm -r output
}

# time_failures SOURCE SITE ROLE
time_failures() {
  time_fetch "$1"
  time_fetch "$1" pause "$2-$3"
  run_simulator fault resume "$2-$3"
  time_fetch "$1" set-link "$2" 1
  run_simulator fault set-link "$2" 100
  time_fetch "$1" kill "$2-$3"
  run_simulator fault start "$2-$3"
  sleep 5
} >/dev/null

time_fetch durable
holder=$(run_simulator status --json |
  jq -r --argjson sites "$learners" '[.sites[] | select(.name | IN($sites[1:-1][]))] | max_by(.sent_bytes).name')
for _ in $(seq "${RUN_COUNT:-3}"); do
  time_failures auto "$origin" agent
  time_failures durable "$holder" store
done
