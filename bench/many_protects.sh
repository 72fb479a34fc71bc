#!/usr/bin/env bash
# Starts JOB_COUNT (50) protects at once at each of SITE_COUNT (1) of 14 sites, on packet-level links of LINK_MBIT (100).
# Each has its own agent process and a file of SIZE_MB (10). Meanwhile site01 starts a Raft write once a second.
# The sites declare DECLARED_MBIT (LINK_MBIT). It compares every byte, and needs root and jq.
set -euo pipefail
[[ $# == 1 ]] || { echo "usage: $0 BINARY" >&2; exit 2; }
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
link_mbit=${LINK_MBIT:-100} size=$((${SIZE_MB:-10} * 1000000)) jobs=() agent_pids=()
printf 'round_trip_ms = 60\nlink_mbit = %d\n[packets]\nloss_percent = 0.01\n' "${DECLARED_MBIT:-$link_mbit}" | start_simulation
cd "$work_directory"
trap 'kill "${agent_pids[@]}" 2>/dev/null || true; touch idle; wait; remove_work_directory' EXIT

# run_job JOB ARGUMENT... runs fedstore with the profile of the job's agent.
run_job() { run_as "$1" "${@:2}" >>"$1.log" 2>&1 || { tail -3 "$1.log" >&2; return 1; }; }

start_agent() {
  cp -R "sim/profiles/${1%%-*}-user" "sim/profiles/$1"
  mkdir "data/$1"
  head -c "$size" /dev/urandom >"data/$1/file"
  run_job "$1" agent enroll --name "$1" --publish-root "$work_directory/data" --state-dir "$work_directory/$1" --config "$work_directory/$1.toml"
  select_network "${1%%-*}"
  "${network_prefix[@]}" "$fedstore" serve agent --config "$1.toml" >"sim/logs/$1.log" 2>&1 &
  agent_pids+=($!)
}
publish_data() { run_job "$1" publish "$work_directory/data/$1" --name "$1"; }
protect_data() { print_duration protect run_job "$1" protect "$1:" >>durations; }
verify_copy() { run_as "$1" cat "$1:file" --source durable | cmp - "data/$1/file"; }
create_project() { run_job site01-user project create "probe-$1" || touch failed; }
count_connections() { run_in_site site01 ss -Htn state established | awk '{ split($3, from, ":"); split($4, to, ":"); count += from[1] != to[1] } END { print "connections", count }'; }

start_probes() {
  local index
  for ((index = 0; ; index++)); do
    [[ ! -e idle ]] || break
    print_duration write create_project "$index" >>durations &
    count_connections >>durations
    sleep 1
  done
  wait
}
count_sent_bytes() { run_simulator status --json | jq '.sites[0].sent_bytes'; }
count_log_lines() { cat sim/logs/*.log | grep -cE "$1" || true; }

for site in $(seq -f 'site%02g' "${SITE_COUNT:-1}"); do
  for index in $(seq "${JOB_COUNT:-50}"); do jobs+=("$site-job$index") && start_agent "$site-job$index"; done
done
run_concurrently publish_data "${jobs[@]}"
for site in site{01..14}; do run_simulator fault set-link "$site" "$link_mbit" >/dev/null; done
sleep 3
sent_size=$(count_sent_bytes) leader_count=$(count_log_lines 'new leader')
start_probes &
probe_pid=$!
run_concurrently protect_data "${jobs[@]}"
touch idle
wait "$probe_pid"
for kind in protect write connections; do
  grep "^$kind" durations | sort -k2 -n | awk '{ value[NR] = $2 } END { printf "%s: median %s, maximum %s\n", $1, value[int((NR + 1) / 2)], value[NR] }'
done
echo "site01 sent $((($(count_sent_bytes) - sent_size) / 1000000)) MB for $((${JOB_COUNT:-50} * size / 1000000)) MB"
echo "$(count_log_lines 'reassigning a failed|moving a slow') groups were sent again; $(($(count_log_lines 'new leader') - leader_count)) replicas saw a new leader"
[[ ! -e failed ]]
for site in site{01..14}; do run_simulator fault set-link "$site" 1000 >/dev/null; done
run_concurrently verify_copy "${jobs[@]}"
