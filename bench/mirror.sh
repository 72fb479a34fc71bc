#!/bin/bash
# Times the refresh of an unchanged download against `rsync -a` between two local directories, and counts the bytes that
# a changed byte and a rename transfer. It checks every byte. Needs jq, python3 and rsync.
#
# usage: bench/mirror.sh BINARY
# FILE_COUNT (1000000) and FETCH_FLAG (--mirror; --overwrite for a release without it) are read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
python3 - "${FILE_COUNT:-1000000}" <<'END'
import os, sys
for index in range(int(sys.argv[1])):
    os.makedirs(f"data/small/{index // 100:05}", exist_ok=True)
    with open(f"data/small/{index // 100:05}/{index:07}", "wb") as file:
        file.write(os.urandom(64))
END
mkdir -p data/large/run
head -c 95000000 /dev/urandom >data/large/run/model.nc
{ printf 'link_mbit = 1000\nround_trip_ms = 20\n'; print_sites 4; printf '[[site]]\nname = "site14"\n'; } | start_simulation
refresh_copy() { run_as site14-user fetch "$1-study:" "copy-$1" "${FETCH_FLAG:---mirror}" --json; }
for shape in large small; do
  run_as site01-user publish "data/$shape" --name $shape >/dev/null
  share_collection $shape
  refresh_copy $shape >/dev/null
done

print_transfer() {
  run_as site01-user project update large-study >/dev/null
  echo "$1: $(refresh_copy large | jq .origin_bytes) bytes"
  cmp data/large/*/model.nc "copy-large/large/$2/model.nc"
}
printf 'changed!' | dd of=data/large/run/model.nc bs=1 seek=50000000 conv=notrunc status=none
print_transfer "changed block" run
mv data/large/run data/large/renamed
print_transfer rename renamed

rsync -a data/small/ copy-rsync
sync -f .
for _ in 1 2 3; do
  TIMEFORMAT='rsync: %R s, %U + %S CPU-s'
  time rsync -a data/small/ copy-rsync
  TIMEFORMAT='fetch: %R s, %U + %S CPU-s'
  time refresh_copy small >/dev/null
done
diff -r data/small copy-small/small
