#!/bin/bash
# Times a project member's `fetch --source durable` of tiny files, after every hundredth has been replaced, so that no
# stripe's seed opens for the member. It checks every byte. Each binary has a federation of its own, and they alternate.
#
# usage: taskset -c 0-7 bench/churned-restore.sh BINARY...
# FILE_COUNT (200000) and RUN_COUNT (3) are read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
mapfile -t binaries < <(realpath "$@")
cd "$work_directory"

# write_files STEP writes new content to every STEP-th file.
write_files() {
  python3 - "${FILE_COUNT:-200000}" "$1" <<'END'
import os, sys
for index in range(0, int(sys.argv[1]), int(sys.argv[2])):
    os.makedirs(f"data/small/{index // 100:05}", exist_ok=True)
    with open(f"data/small/{index // 100:05}/{index:07}", "wb") as file:
        file.write(os.urandom(64))
END
}

write_files 1
for run_index in $(seq "${RUN_COUNT:-3}"); do
  for binary_index in "${!binaries[@]}"; do
    [[ ! -v fedstore ]] || remove_simulation
    select_binary "${binaries[binary_index]}"
    { printf 'link_mbit = 1000\nround_trip_ms = 20\n'; print_sites 6; printf '[[site]]\nname = "site14"\n'; } | start_simulation
    run_as site01-user publish data/small --name small >/dev/null 2>&1
    run_as site01-user protect small: >/dev/null
    write_files 100
    run_as site01-user protect small: >/dev/null
    share_collection small
    sync -f .
    # No output is deleted meanwhile, because ext4 without a journal searches slowly past the inodes of deleted files.
    output=output/$run_index-$binary_index
    TIMEFORMAT="$(basename "$fedstore"): %R s, client %U + %S CPU-s"
    time run_as site14-user fetch small-study: "$output" --source durable >/dev/null
    diff -r data/small "$output/small"
  done
done
