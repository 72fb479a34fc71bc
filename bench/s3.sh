#!/bin/bash
# Times `fetch` and `rclone copy` from the S3 endpoint alternately, on four large random files of another
# site, and checks every byte. Needs rclone.
#
# usage: bench/s3.sh BINARY
# FILE_MIB (256), LINK_MBIT (1000; 0 is unshaped) and READ_COUNT (3) are read from the environment.
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
mkdir data
for index in 1 2 3 4; do head -c "${FILE_MIB:-256}M" /dev/urandom >"data/$index"; done
echo "link_mbit = ${LINK_MBIT:-1000}" | start_simulation
run_as site01-user publish data --name data >/dev/null
share_collection data

export FEDSTORE_PROFILE=sim/profiles/site14-user
credentials=$("$fedstore" s3 credentials) # eval would ignore a failure.
eval "$credentials"
export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_ENDPOINT=$AWS_ENDPOINT_URL RCLONE_CA_CERT=$AWS_CA_BUNDLE
unset AWS_CA_BUNDLE
read_with_fetch() { "$fedstore" fetch data-study: copy >/dev/null 2>&1; }
read_with_rclone() { rclone copy --quiet --config /dev/null :s3:data-study copy; }
for _ in $(seq "${READ_COUNT:-3}"); do
  for reader in fetch rclone; do
    TIMEFORMAT="$reader: %R s"
    time "read_with_$reader"
    diff -r data copy/data
    rm -r copy
  done
done
