#!/bin/bash
# Counts the bytes that cross sites while `samtools view` reads 20 regions of 1 kb of a 70 MB BAM file through S3, and
# times whole downloads with and without an open range. Checks every byte. Needs curl, jq, python3 and samtools.
#
# usage: bench/regions.sh BINARY
set -euo pipefail
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/simulation.sh"
select_binary "$1"
cd "$work_directory"
mkdir data
python3 - <<'PYTHON' | samtools view -o data/reads.bam -
import random
bases, qualities = b"ACGT" * 64, bytes(range(35, 67)) * 8
print("@SQ\tSN:chr1\tLN:30000000")
for index in range(600000):
    sequence, quality = (random.randbytes(100).translate(table).decode() for table in (bases, qualities))
    print(f"r{index}\t0\tchr1\t{1 + 49 * index}\t60\t100M\t*\t0\t0\t{sequence}\t{quality}")
PYTHON
samtools index data/reads.bam
{
  printf 'link_mbit = 1000\nround_trip_ms = 40\n'
  print_sites 3
} | start_simulation
run_as site01-user publish data --name data >/dev/null 2>&1
run_as site01-user project create study >/dev/null
run_as site01-user project add study data: >/dev/null
run_as site01-user grant study researcher@site03 >/dev/null
credentials=$(run_as site03-user s3 credentials) # eval would ignore a failure.
eval "$credentials"
export HTS_S3_HOST=${AWS_ENDPOINT_URL#https://} HTS_S3_ADDRESS_STYLE=path CURL_CA_BUNDLE=$AWS_CA_BUNDLE
get_received_bytes() { run_simulator status --json | jq '.sites[2].received_bytes'; }
read -ra regions <<<"$(for index in $(seq 20); do printf 'chr1:%d-%d ' $((index * 1400000)) $((index * 1400000 + 1000)); done)"
samtools view data/reads.bam "${regions[@]}" >expected.sam

sleep 5 # The replication of the set-up is not counted.
for _ in 1 2 3; do
  before=$(get_received_bytes) TIMEFORMAT='samtools: %R s'
  time samtools view s3://study/data/reads.bam "${regions[@]}" >actual.sam
  cmp expected.sam actual.sam
  sleep 1
  echo "samtools: $((($(get_received_bytes) - before) / 1000000)) MB"
  for range in '' 0-; do
    TIMEFORMAT="curl, range '$range': %R s"
    time curl -sf --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" ${range:+--range $range} \
      -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -o copy.bam "$AWS_ENDPOINT_URL/study/data/reads.bam"
    cmp data/reads.bam copy.bam
  done
done
