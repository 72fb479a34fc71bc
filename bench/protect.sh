#!/usr/bin/env bash
# Times protects on a new simulated federation, and compares the restored bytes. Any release can be BINARY.
#   project     `protect PROJECT:` of FILE_COUNT (200,000) saved files, on 7 sites with round trips of 20 ms
#   slow-links  13 sites each protect 8,000 files of 1 KB on links of 20 to 50 Mbit/s, and a 14th protects one file
set -euo pipefail
[ $# = 2 ] || { echo "usage: $0 BINARY project|slow-links" >&2; exit 2; }
binary=$(realpath "$1") work=$(mktemp -d)
trap '"$binary" sim down --dir "$work/sim" >/dev/null; rm -rf "$work"' EXIT

# write_files DIRECTORY COUNT SIZE
write_files() {
  python3 - "$@" <<'END'
import os, sys
for index in range(int(sys.argv[2])):
    directory = f"{sys.argv[1]}/{index // 100:05}"
    os.makedirs(directory, exist_ok=True)
    with open(f"{directory}/{index}", "wb") as file:
        file.write(os.urandom(int(sys.argv[3])))
END
}
start_federation() { "$binary" sim up --dir "$work/sim" --topology "$work/topology" --publish-root "$work" >/dev/null; }
# run_command SITE ARGUMENT...
run_command() { "$binary" --profile "$work/sim/profiles/$1-user" "${@:2}" >/dev/null 2>"$work/$1.log" || { cat "$work/$1.log" >&2; return 1; }; }
# time_command LABEL SITE ARGUMENT...
time_command() {
  local start=$EPOCHREALTIME
  run_command "${@:2}"
  awk -v label="$1" -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s %.1f s\n", label, end - start }'
}
# compare_restore SITE COLLECTION
compare_restore() { run_command "$1" fetch "$2:" "$work/restored-$2" --source durable && diff -r "$work/$2" "$work/restored-$2"; }

case $2 in
project)
  { echo "round_trip_ms = 20"; printf '[[site]]\nname = "site%02d"\ndisk_count = 4\n' {1..7}; } >"$work/topology"
  write_files "$work/data" "${FILE_COUNT:-200000}" 64
  start_federation
  run_command site01 publish "$work/data" --name data
  run_command site01 protect data:
  run_command site01 project create study
  run_command site01 project add study data:
  time_command project site01 protect study:
  compare_restore site01 data
  ;;
slow-links)
  for index in {1..14}; do printf '[[site]]\nname = "site%02d"\nlink_mbit = %d\n' "$index" $((20 + 10 * (index % 4))); done >"$work/topology"
  start_federation
  for site in site{01..14}; do
    write_files "$work/$site" "$([ "$site" = site14 ] && echo 1 || echo 8000)" 1000
    run_command "$site" publish "$work/$site" --name "$site"
  done
  sleep 3
  for site in site{01..13}; do time_command slowest "$site" protect "$site:" >"$work/$site.time" & done
  sleep 2
  time_command one-file site14 protect site14:
  wait
  [ "$(cat "$work"/*.time | wc -l)" = 13 ]
  sort -k2 -n "$work"/*.time | tail -1
  for site in site{01..14}; do { compare_restore "$site" "$site" || touch "$work/differs"; } & done
  wait
  [ ! -e "$work/differs" ]
  ;;
*) echo "unknown case $2" >&2; exit 2 ;;
esac
