#!/usr/bin/env bash
# Loads packet-level links, and meanwhile starts a `cat` of 4 KiB five times a second and a Raft write once a second,
# both at site14. It compares every byte, and needs root and jq. TOPOLOGY defaults to packets-250, and SIZE_MB to 100.
#   all-sites  each of 14 sites protects SIZE_MB, and then sends as many bytes as that took over 65 plain TCP connections
#   many-jobs  50 processes at site14 each fetch a tenth of SIZE_MB from the other sites
set -euo pipefail
[[ $# == 2 && $2 =~ ^(all-sites|many-jobs)$ ]] || { echo "usage: $0 BINARY all-sites|many-jobs" >&2; exit 2; }
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
start_simulation <"$bench_directory/topologies/${TOPOLOGY:-packets-250}.toml"
cd "$work_directory"
sites=(site{01..14}) size=$((${SIZE_MB:-100} * 1000000)) receiver_pids=()
[[ $2 == all-sites ]] || size=$((size / 10))
trap 'kill "${receiver_pids[@]}" 2>/dev/null || true; touch idle; wait; remove_work_directory' EXIT

run_quietly() { local output; output=$(run_as "$@" 2>&1) || { echo "$output" >&2; return 1; }; }
record_failure() { touch failed; }
read_small_file() { run_as site14-user cat site01-study:site01/small | cmp - data/site01/small || record_failure; }
create_project() { run_quietly site14-user project create "probe-$1" || record_failure; }

# start_probes runs until the file idle exists. No probe waits for an earlier one.
start_probes() {
  local index
  for ((index = 0; ; index++)); do
    [[ ! -e idle ]] || break
    print_duration cat read_small_file >>latencies &
    if ((index % 5 == 0)); then print_duration write create_project "$index" >>latencies & fi
    sleep 0.2
  done
  wait
}

# measure_load LABEL FUNCTION ARGUMENT...
measure_load() {
  start_probes &
  local probe_pid=$! kind
  print_duration "$1" run_concurrently "${@:2}"
  touch idle
  wait "$probe_pid"
  for kind in cat write; do
    grep "^$kind" latencies | sort -k2 -n | awk '{ time[NR] = $2 } END {
      printf "%s: %d runs, median %s s, p99 %s s\n", $1, NR, time[int((NR + 1) / 2)], time[NR - int(NR / 100)] }'
  done
  [[ ! -e failed ]]
}

publish_data() {
  mkdir "data/$1"
  head -c "$size" /dev/urandom >"data/$1/large"
  head -c 4096 /dev/urandom >"data/$1/small"
  run_quietly "$1-user" publish "data/$1" --name "$1"
  run_quietly "$1-user" project create "$1-study"
  run_quietly "$1-user" project add "$1-study" "$1:"
  [[ $1 == site14 ]] || run_quietly "$1-user" grant "$1-study" researcher@site14
}
protect_data() { run_quietly "$1-user" protect "$1:"; }
verify_copy() { run_as "$1-user" cat "$1:large" --source durable | cmp - "data/$1/large"; }
fetch_file() { local site=${sites[$1 % 13]}; run_as site14-user cat "$site-study:$site/large" | cmp - "data/$site/large"; }
list_sent_bytes() { run_simulator status --json | jq '.sites[].sent_bytes'; }
send_plainly() {
  local hosts
  mapfile -t hosts < <(jq -r --arg site "$1" '.sites[] | select(.name != $site) | .host' status.json)
  run_in_site "$1" python3 "$bench_directory/plain_tcp.py" send "$(awk -v site="$1" '$1 == site { print $3 - $2 }' traffic)" "${hosts[@]}"
}

run_concurrently publish_data "${sites[@]}"
print_duration "idle cat" read_small_file
if [[ $2 == many-jobs ]]; then
  measure_load "50 fetches" fetch_file {1..50}
  exit
fi
list_sent_bytes >sent_before
measure_load "14 protects" protect_data "${sites[@]}"
printf '%s\n' "${sites[@]}" | paste - sent_before <(list_sent_bytes) >traffic
run_simulator status --json >status.json
for site in "${sites[@]}"; do
  select_network "$site"
  "${network_prefix[@]}" python3 "$bench_directory/plain_tcp.py" receive &
  receiver_pids+=($!)
done
sleep 2
print_duration "plain TCP" run_concurrently send_plainly "${sites[@]}"
run_concurrently verify_copy "${sites[@]}"
