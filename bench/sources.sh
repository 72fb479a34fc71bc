#!/bin/bash
# Times `fetch` of one protected dataset where its origin is the bottleneck, on a new federation of 14 sites, and
# checks every byte. The clients alternate, three times each. Needs jq.
#
# usage: bench/sources.sh readers|slow-origin BINARY [OTHER_CLIENT_BINARY]
# readers      one site, and then 13, fetch 100 MB over links of 100 Mbit/s
# slow-origin  a site with 1 Gbit/s fetches 1 GB from one with 100 Mbit/s
# ROUND_TRIP_MS (100) and RUN_COUNT (3) are read from the environment. IS_TEXT=1 uses twice as much hexadecimal text.
# LOSS_PERCENT selects packet-level links, which need root.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
scenario=$1
select_binary "$2"
clients=("$fedstore" ${3:+"$(realpath "$3")"})
cd "$work_directory"

# run_client CLIENT PROFILE ARGUMENT... runs CLIENT on the network of the profile's site.
run_client() { ${LOSS_PERCENT:+nsenter "--net=sim/namespaces/${2%-*}"} "$1" --profile "sim/profiles/$2" "${@:3}"; }
run_as() { run_client "$fedstore" "$@"; }

link_mbit=100 file_size=12500000
[[ $scenario == readers ]] || link_mbit=1000 file_size=125000000
mkdir -p data/set
for index in $(seq 8); do
  head -c $file_size /dev/urandom | if [[ -v IS_TEXT ]]; then basenc --base16 --wrap 0; else cat; fi >"data/set/$index"
done
{
  printf 'link_mbit = %d\nround_trip_ms = %d\n' $link_mbit "${ROUND_TRIP_MS:-100}"
  [[ ! -v LOSS_PERCENT ]] || printf '[packets]\nloss_percent = %s\n' "$LOSS_PERCENT"
  print_sites 14
} | start_simulation
run_as site01-user publish data/set --name set >/dev/null 2>&1
run_as site01-user protect set: >/dev/null
share_collection set
if [[ $scenario == readers ]]; then
  for site in $(seq -f site%02g 2 13); do run_as site01-user grant set-study "researcher@$site" >/dev/null; done
else
  run_simulator fault set-link site01 100 >/dev/null
  run_as site01-admin site set site01 --link-mbit 100 >/dev/null
  run_as site14-user ls set-study: >/dev/null
fi

# time_fetches CLIENT SITE... prints the time until the last site has finished.
time_fetches() {
  local start=$EPOCHREALTIME site pid pids=()
  for site in "${@:2}"; do
    run_client "$1" "$site-user" fetch set-study: "output/$site" --json >"$site.json" 2>"$site.log" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  local end=$EPOCHREALTIME
  for site in "${@:2}"; do diff -r data/set "output/$site/set"; done
  jq -sr --arg client "$(basename "$1")" "\"\(\$client), \(length) readers: \(($end - $start) * 100 | round / 100) s, \" +
    \"\(map(.origin_bytes) | add / 1e6 | round) MB from the origin, \(map(.durable_bytes) | add / 1e6 | round) MB from fragments\"" site??.json
  rm -r output site??.json
}

for _ in $(seq "${RUN_COUNT:-3}"); do
  for client in "${clients[@]}"; do
    time_fetches "$client" site14
    # shellcheck disable=SC2046
    [[ $scenario != readers ]] || time_fetches "$client" $(seq -f site%02g 2 14)
  done
done
