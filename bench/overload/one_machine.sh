#!/usr/bin/env bash
# Runs machine.py for SITE_COUNT (7) sites on packet-level links of LINK_MBIT (50), and prints report.py's summary. It needs root and jq.
# At each site, JOB_COUNT (30) owners save SITE_MB (75) in all, and as many readers fetch and restore it. The sites declare DECLARED_MBIT (LINK_MBIT).
# PHASES selects the phases after generate and share. The load on the index is the first user's, scaled by the links' rate ÷ 200 Mbit/s.
# OUTPUT_DIRECTORY keeps the records and the logs.
set -euo pipefail
[[ $# == 1 ]] || { echo "usage: $0 BINARY" >&2; exit 2; }
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/../simulation.sh"
select_binary "$1"
link_mbit=${LINK_MBIT:-50} site_count=${SITE_COUNT:-7} scripts=$bench_directory/overload
export OWNER_COUNT=${JOB_COUNT:-30} FEDSTORE=$fedstore GENERATOR=$work_directory/generator INTERFACE=wan0 PYTHONDONTWRITEBYTECODE=1
export DATA_DIRECTORY=$work_directory/data LOG_DIRECTORY=$work_directory/sim/logs
export LOOKUP_RATE=${LOOKUP_RATE:-$((link_mbit * 100))} CHANGE_RATE=${CHANGE_RATE:-$((link_mbit * 25))}
go build -C "$bench_directory/.." -o "$GENERATOR" ./bench/fullsize
{
  printf 'round_trip_ms = 40\nlink_mbit = %d\n[packets]\nloss_percent = 0.02\n' "${DECLARED_MBIT:-$link_mbit}"
  print_sites "$site_count"
} | start_simulation
HOSTS=$(run_simulator status --json | jq -r '.sites[].host')
export HOSTS
mapfile -t sites < <(seq -f 'site%02g' "$site_count")

stop_processes() {
  jobs -p >"$work_directory/pids" # A subshell has no jobs.
  cat "$work_directory"/pids "$work_directory"/site*/pids 2>/dev/null | xargs -r kill -KILL 2>/dev/null || true
  [[ ! -v OUTPUT_DIRECTORY ]] || cp -R "$LOG_DIRECTORY/." "$work_directory"/site*/*.log "$OUTPUT_DIRECTORY"
  remove_work_directory
}
trap stop_processes EXIT

run_step() {
  local index pid pids=()
  for index in "${!sites[@]}"; do
    select_network "${sites[index]}"
    MACHINE_INDEX=$index STATE_DIRECTORY=$work_directory/${sites[index]} "${network_prefix[@]}" python3 "$scripts/machine.py" "$@" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

for site in "${sites[@]}"; do
  mkdir -p "$work_directory/$site/config"
  ln -s "$work_directory/sim/profiles/$site-admin" "$work_directory/$site/admin"
  run_simulator fault set-link "$site" "$link_mbit" >/dev/null
done
select_network site01
"${network_prefix[@]}" python3 "$scripts/exchange.py" &
run_step start-agents
run_step plain-tcp
run_step round jobs "$OWNER_COUNT" "${SITE_MB:-75}e6" "generate,share,${PHASES:-protect,fetch,restore}"
python3 "$scripts/report.py" "$LOG_DIRECTORY"
