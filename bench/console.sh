#!/bin/bash
# Times the pages of the console and of a guest for a collection of empty files, half of them in one directory. Each line
# has the seconds of three requests. A page may lack totals that are still being counted. Needs python3 and curl.
#
# usage: bench/console.sh BINARY
# FILE_COUNT (1000000) is read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
python3 - "${FILE_COUNT:-1000000}" <<'END'
import os, sys
half = int(sys.argv[1]) // 2
for path in [f"flat/{i:07}" for i in range(half)] + [f"runs/{i // 500:04}/{i:07}" for i in range(half)] + ["runs/z/last.csv"]:
    if path.endswith(("00", "csv")):
        os.makedirs(os.path.dirname(f"data/lab/{path}"), exist_ok=True)
    open(f"data/lab/{path}", "w").close()
END
{ printf 'link_mbit = 0\nround_trip_ms = 40\n'; print_sites 6; } | start_simulation
run_as_owner() { run_as site01-user "$@" >/dev/null 2>messages.log || { cat messages.log >&2; return 1; }; }
run_as_owner publish data/lab --name lab
run_as_owner protect lab:
run_as_owner project create study
run_as_owner project add study lab:
run_as_owner project tag study v1

read_url() { python3 -c 'import json, sys; print(json.load(sys.stdin)["url"])'; }
request_page() { curl --silent --show-error --fail --insecure --location --cookie cookies --cookie-jar cookies --output page.html "$@"; }
# time_page LABEL URL EXPECTED_TEXT
time_page() {
  for _ in 1 2 3; do
    printf '%.2f ' "$(request_page --write-out '%{time_total}' "$2")"
    grep -q -F "$3" page.html || { echo "$2 lacks '$3'" >&2; return 1; }
  done
  echo "$1"
}
guest=$(run_as site01-user guest create study --tag v1 --expires 1d --json | read_url)
link=$(run_as site01-user console --json | read_url)
request_page "$link"
while read -r page expected_text; do
  time_page "$page" "${link%%/_console/*}/_console$page" "$expected_text"
done <<'END'
/browse/lab runs
/browse/lab?path=flat 0000199
/browse/lab?path=runs 0000
/browse/lab?path=flat&snapshot=1 0000199
/browse/lab?path=flat&deleted=1 0000199
/browse/study?path=lab/flat 0000199
/browse/study?path=lab/runs&tag=v1 0000
/find/lab?name=last last.csv
/find/lab?name=last&snapshot=1 last.csv
/find/study?name=last last.csv
/sharing/study guest:
/about/study?tag=v1 manifest
/activity/study site01
/versions/lab Snapshot 1
/update/study Preview
/jobs Jobs
/usage site01
END
while read -r page expected_text; do
  time_page "guest $page" "$guest${page%/top}" "$expected_text"
done <<END
/top lab
/files/lab/flat/ 0000000
/files/lab/runs/ 0000
/all 0000000
/all?page=$((${FILE_COUNT:-1000000} / 10000)) flat
/all?page=$((${FILE_COUNT:-1000000} / 5000 + 1)) last.csv
END
