#!/usr/bin/env bash
# Runs the main job with 4 GiB in 16 files on lossless links of 10 Gbit/s and 40 ms, under the index load.
# Further arguments, such as --binary RELEASE, go to `bench turnaround`.
set -euo pipefail
[ $# -ge 1 ] || { echo "usage: $0 BINARY [FLAG...]" >&2; exit 2; }
exec "$1" bench turnaround --topology "$(dirname "$0")/topologies/fast.toml" --shape large --load --second-round=false "${@:2}"
