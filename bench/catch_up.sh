#!/usr/bin/env bash
# Times how long an erased core takes to catch up on packet-level links, with 200,000 files whose long names exceed the retained Raft log.
# It needs root and jq. TOPOLOGY defaults to packets-250.
set -euo pipefail
[ $# = 1 ] || { echo "usage: $0 BINARY" >&2; exit 2; }
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
{ cat "$bench_directory/topologies/${TOPOLOGY:-packets-250}.toml"; print_sites 5; } | start_simulation
cd "$work_directory"
python3 - <<'END'
import os
for index in range(200_000):
    os.makedirs(f"data/{index // 1000}", exist_ok=True)
    open(f"data/{index // 1000}/{os.urandom(120).hex()}", "w").close()
END
run_as site01-user publish data --name data >/dev/null 2>&1
list_applied_indexes() { run_as "$1-admin" core status --json 2>/dev/null | jq -c '[.groups[].applied_index]'; }
get_received_bytes() { run_simulator status --json | jq '.sites[-1].received_bytes'; }
sleep 10 # The cores truncate their logs.
expected=$(list_applied_indexes site01)
run_simulator fault destroy site05-core >/dev/null
bytes_before=$(get_received_bytes) start=$EPOCHREALTIME deadline=$((SECONDS + 300))
run_simulator fault start site05-core >/dev/null
until list_applied_indexes site05 | jq -en --argjson expected "$expected" '[input, $expected] | transpose | all(.[0] >= .[1])' >/dev/null 2>&1; do
  ((SECONDS < deadline)) || { echo "$0: the core has not caught up in 300 s" >&2; exit 1; }
  sleep 0.1
done
jq -nr "\"\($EPOCHREALTIME - $start | . * 10 | round / 10) s for \(($(get_received_bytes) - $bytes_before) / 1e6 | round) MB\""
[ "$(run_as site05-user ls data:199 | wc -l)" -ge 1000 ]
