#!/bin/bash
# Builds the history of an hourly schedule by real protects of files that all change, and times the commands that read it at
# each of SNAPSHOT_COUNTS. It then prunes that history, and times a bystander's commands until the old versions are deleted.
#
# usage: bench/history.sh BINARY
# FILE_COUNT (200) and SNAPSHOT_COUNTS ("10 876 8760") are read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
file_count=${FILE_COUNT:-200}
snapshot_count=0
mkdir -p data/lab data/other
{ print_unshaped_links; printf 'retention_period = "5s"\n'; print_sites 5; } | start_simulation

write_files() {
  snapshot_count=$((snapshot_count + 1))
  for ((index = 0; index < file_count; index++)); do printf '%s %s\n' "$index" "$snapshot_count" >"data/lab/$index"; done
}

time_command() {
  local TIMEFORMAT="$snapshot_count snapshots: %R s: $*"
  time run_as "${profile:-site01-user}" "$@" >/dev/null 2>messages.log || { cat messages.log >&2; return 1; }
}

time_bystander() {
  local profile=site02-user
  echo "$EPOCHREALTIME" >data/other/notes
  time_command protect other:
  time_command cat other:notes --source durable
  time_command grant other researcher@site03
}

write_files
echo notes >data/other/notes
{
  run_as site01-user publish data/lab --name lab
  run_as site02-user publish data/other --name other
  run_as site01-user project create study
  run_as site01-user project add study lab:
} >/dev/null 2>&1

for target_count in ${SNAPSHOT_COUNTS:-10 876 8760}; do
  while ((snapshot_count < target_count - 2)); do
    run_as site01-user protect lab: >/dev/null 2>messages.log || { cat messages.log >&2; exit 1; }
    write_files
  done
  time_command protect lab:
  time_command protect lab:
  write_files
  time_command protect lab: --dry-run
  time_command protect lab: --every 1h --update-project study
  time_command protect lab: --every off
  time_command ls -l lab:
  time_command ls -l study:
  time_command ls -l lab: --snapshot 1
  time_command ls --versions lab:0
  time_command du lab:
  time_command find lab: --unprotected
  time_command verify lab:
  time_command cat lab:0 --source durable
  time_command fetch lab: "copy-$target_count" --source durable
  diff -r data/lab "copy-$target_count"
  time_command snapshot list lab
  time_command snapshot diff lab 1
  time_command snapshot prune lab --keep-daily 7 --dry-run
  time_command usage
  profile=site01-admin time_command status
  time_bystander
  write_files
done

time_command snapshot prune lab --keep-last 1
start_seconds=$SECONDS
while (($(run_as site01-user ls --versions lab:$((file_count - 1)) | wc -l) > 3)); do
  time_bystander
  sleep 5
done
echo "the versions were deleted after $((SECONDS - start_seconds)) s"
time_command protect lab:
time_command ls -l lab:
