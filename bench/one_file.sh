#!/bin/bash
# Times `protect` of one new random file on a new federation of 14 sites. Needs jq and taskset.
#
# usage: bench/one_file.sh BINARY LINKS [FAULT]
#   LINKS  shaped (1 Gbit/s), unshaped, or uneven (three sites at 50 Mbit/s that do not declare it)
#   FAULT  kill, pause or partition: applied to the site of the last group after FAULT_SECONDS
# SIZE_MIB (1000), FAULT_SECONDS (4) and AGENT_CORES (a CPU list; default all) are read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
links=$2 fault=${3:-}
cd "$work_directory"

print_topology() {
  case $links in
    shaped) ;;
    unshaped) print_unshaped_links ;;
    uneven) echo 'hide_link_rates = true' ;;
    *) echo "LINKS is '$links'; expected shaped, unshaped or uneven" >&2; exit 2 ;;
  esac
  for index in $(seq -w 1 14); do
    printf '[[site]]\nname = "site%s"\n' "$index"
    if [[ $links == uneven && $index =~ 04|08|11 ]]; then echo 'link_mbit = 50'; fi
  done
  if [[ $links == uneven ]]; then printf '[[link]]\nsites = ["site01", "site%s"]\nround_trip_ms = 150\n' 04 06 09; fi
}
get_status() { run_simulator status --json; }

topology=$(print_topology)
mkdir data
head -c "${SIZE_MIB:-1000}M" /dev/urandom >data/file
sync data/file
start_simulation <<<"$topology"
run_as site01-user publish data --name data >/dev/null
if [[ -n ${AGENT_CORES:-} ]]; then
  taskset -a -p -c "$AGENT_CORES" "$(get_status | jq '.sites[0].processes[] | select(.role == "agent").pid')" >/dev/null
fi
if [[ -n $fault ]]; then
  (
    sleep "${FAULT_SECONDS:-4}"
    site=$(run_as site01-admin stripe list --reserved --json | jq -rs 'map(select(.state == "reserved"))[0].fragments[-1].site')
    run_simulator fault "$fault" "$site" >/dev/null
  ) &
fi
before=$(get_status) start=$(date +%s.%N)
result=$(run_as site01-user protect data: --json)
end=$(date +%s.%N) after=$(get_status)
wait
run_as site01-user cat data:file --source durable | cmp - data/file
jq -nr --argjson before "$before" --argjson after "$after" --argjson result "$result" --argjson start "$start" --argjson finish "$end" '
  def round_cents: . * 100 | round / 100;
  def get_cpu($role): [.sites[].processes[] | select(.role == $role).cpu_seconds] | add;
  def get_cost($role): (($after | get_cpu($role)) - ($before | get_cpu($role))) / $result.total_bytes * 1e9 | round_cents;
  ($finish - $start) as $seconds |
  "\($seconds | round_cents) s, \($result.total_bytes / $seconds / 1e6 | round) MB/s, " +
  "\(($after.sites[0].sent_bytes - $before.sites[0].sent_bytes) / $result.total_bytes | round_cents) bytes sent per byte, " +
  "CPU-s/GB: agent \(get_cost("agent")), stores \(get_cost("store")), cores \(get_cost("core"))"'
