#!/bin/bash
# Times the commands that count, verify, archive and limit a collection of small files, and checks every byte that a
# fetch returns without the originals. Needs python3.
#
# usage: bench/archive.sh BINARY
# FILE_COUNT (1000000) is read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
python3 - "${FILE_COUNT:-1000000}" <<'END'
import os, sys
for index in range(int(sys.argv[1])):
    if index % 100 == 0:
        os.makedirs(f"data/lab/runs/{index // 100:05}")
    with open(f"data/lab/runs/{index // 100:05}/{index:07}", "wb") as file:
        file.write(os.urandom(64))
END
{ printf 'link_mbit = 1000\nround_trip_ms = 20\n'; print_sites 5; } | start_simulation

time_command() {
  local TIMEFORMAT="%R s: ${*//$work_directory\//}"
  time run_as "${profile:-site01-user}" "$@" >/dev/null 2>messages.log || { cat messages.log >&2; return 1; }
}
time_command publish data/lab --name lab
time_command du lab:
time_command find lab: --unprotected
time_command protect lab: --dry-run
time_command protect lab:
time_command du lab:
echo notes >data/lab/notes.txt
time_command protect lab:notes.txt
time_command du lab:
time_command ls -l lab:runs
run_simulator fault kill site01-core >/dev/null
run_simulator fault start site01-core >/dev/null
run_as site01-user snapshot list lab >/dev/null # It waits for a core.
time_command du lab:
time_command usage
profile=site01-admin time_command quota set researcher@site01 1TiB
time_command agent list
time_command verify lab: --sample 1
time_command verify lab:
time_command archive lab:runs
list_checksums() { (cd "$1" && find runs -type f -exec md5sum {} + | sort); }
list_checksums data/lab >checksums
rm -r data/lab/runs
time_command protect lab:
time_command du lab:
time_command ls -r lab:
time_command protect lab:
time_command protect lab: --detach
time_command job list
job_id=$(run_as site01-user job list --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["id"])')
time_command job wait "$job_id"
time_command protect lab: --every 1h
time_command protect lab: --every off
time_command publish data/lab --name lab --move
time_command snapshot prune lab --keep-last 1
time_command snapshot prune lab --undo
time_command project create study
time_command project add study lab:runs
time_command project delete study
time_command fetch lab:runs copy
list_checksums copy | cmp - checksums
time_command unprotect lab:runs --archived
time_command du lab:
