#!/bin/bash
# Compares fedstore with restic, rclone, tar and MinIO on fresh random data, and checks every byte.
#
#   bench/peers/compare.sh shaped|unshaped|churn|packets
#
# shaped:   wall time. The peers' traffic goes through the simulator's own links.
# unshaped: CPU time of clients plus servers, without proxies.
# packets:  like shaped, but the large files alone, on the packet-level links of TOPOLOGY (default packets-250). Needs root.
# churn:    like shaped, but three later writes, each after 1% of churn, against restic alone. Needs go.
#
# Each row gives wall time, CPU time, the CPU time of the machine's kernel threads, which write back
# the page cache, and after a write the stored bytes per byte. Every operation ends with a sync of the
# file system, and a restore starts with its stored files evicted from the page cache. Use an idle machine.
#
# Needs jq, socat, restic, rclone (1.60 is too old), minio, openssl and python3, and `make build`.
# The environment sets FEDSTORE, TMPDIR, LARGE_MIB (default 1024), SMALL_COUNT (default 50000) and
# RCLONE_TRANSFERS.
set -euo pipefail

mode=${1:-}
[[ $mode =~ ^(shaped|unshaped|churn|packets)$ ]] || { echo "usage: $0 shaped|unshaped|churn|packets" >&2; exit 2; }
programs=(jq restic rclone python3)
[[ $mode == packets ]] || programs+=(socat)
[[ $mode != unshaped ]] || programs+=(minio openssl)
for program in "${programs[@]}"; do
	command -v "$program" >/dev/null || { echo "$0: $program is not installed" >&2; exit 2; }
done
# shellcheck source=bench/simulation.sh
source "$(dirname "$0")/../simulation.sh"
select_binary "${FEDSTORE:-bin/fedstore}"
cd "$work_directory"
server_pids=() forwarder_pids=()
stop_processes() { if (($#)); then kill "$@" 2>/dev/null || true; wait "$@" 2>/dev/null || true; fi; }
trap 'stop_processes "${server_pids[@]}" "${forwarder_pids[@]}"; remove_work_directory' EXIT

readonly origin=site01 collaborator=site14 proxy_port=7390 stream_count=8
connection_count=16 range_flags=(--multi-thread-streams 0)
if [[ $mode == packets ]]; then
	# Loss limits each connection, so the peers get many, and restic gets its smallest packs.
	connection_count=64 range_flags=(--multi-thread-streams 16 --multi-thread-cutoff 1M --multi-thread-chunk-size 2M)
	export RESTIC_PACK_SIZE=4
fi
export RESTIC_PASSWORD=benchmark RESTIC_CACHE_DIR=$work_directory/cache RCLONE_CONFIG=/dev/null RCLONE_LOG_LEVEL=ERROR

python3 "$bench_directory/generate.py" data "${LARGE_MIB:-1024}" "${SMALL_COUNT:-50000}"
shapes=(large small)
if [[ $mode == unshaped ]]; then
	# MinIO writes a few hundred small files per second, so it gets only the first 2,000.
	shapes+=(sample)
	mkdir data/sample
	cp -r data/small/run000[01]? data/sample
fi
[[ $mode != packets ]] || shapes=(large)
case $mode in
	unshaped) print_unshaped_links ;;
	packets) cat "$bench_directory/topologies/${TOPOLOGY:-packets-250}.toml" ;;
esac | start_simulation
run_simulator status --json >status.json
get_host() { jq -r --arg site "$1" '.sites[] | select(.name == $site) | .host' status.json; }
get_size() { find "$@" -type f -printf '%s\n' | awk '{ sum += $1 } END { printf "%.0f\n", sum }'; }

# get_cpu_seconds sums the CPU time of the processes in measured_pids and of their ended children.
get_cpu_seconds() {
	printf '/proc/%s/stat\n' "${measured_pids[@]}" | xargs cat |
		awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 + $16 + $17 } END { print sum / hertz }'
}

# list_kernel_ticks prints the ID and the CPU time of each kernel thread.
list_kernel_ticks() {
	{ cat /proc/[0-9]*/stat 2>/dev/null || true; } | sed 's/ (.*) / /' | awk '$3 == 2 { print $1, $13 + $14 }'
}

# evict_stored_files drops the files in stored_directories from the page cache.
evict_stored_files() {
	python3 - "${stored_directories[@]}" <<'PYTHON'
import os, sys
for root in sys.argv[1:]:
    for directory, _, names in os.walk(root):
        for name in names:
            try:
                with open(os.path.join(directory, name), "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                pass  # a server's temporary file
PYTHON
}

# measure PEER OPERATION COMMAND... prints one row. After a read it compares output with the source.
measure() {
	local peer=$1 operation=$2 cpu_before times stored=- TIMEFORMAT='%R %U %S'
	sync -f .
	list_kernel_ticks >kernel-ticks
	cpu_before=$(get_cpu_seconds)
	times=$({ time { "${@:3}" && sync -f .; } >command.log 2>&1; } 2>&1) || { cat command.log >&2; exit 1; }
	awk -v before="$cpu_before" -v after="$(get_cpu_seconds)" -v row="$shape $operation $peer $times" 'BEGIN {
		split(row, field); printf "%-6s %-6s %-18s %7.2f s %7.2f CPU-s", field[1], field[2], field[3], field[4], field[5] + field[6] + after - before }'
	list_kernel_ticks | awk -v hertz="$(getconf CLK_TCK)" '
		FILENAME == "kernel-ticks" { before[$1] = $2; next } { sum += $2 - before[$1] } END { printf " %5.2f kernel", sum / hertz }' kernel-ticks -
	if [[ $operation == write ]]; then
		evict_stored_files
		stored=$(awk -v stored="$(get_size "${stored_directories[@]}")" -v before="$stored_before" -v size="$(get_size "data/$shape")" 'BEGIN { printf "%.2fx", (stored - before) / size }')
	else
		diff -r "data/$shape" "output/$shape" >&2
		# Deleting it now would slow the next peer: ext4 avoids recently deleted inodes.
		find output -type f -size +1M -delete
		mv output "$(mktemp -u checked.XXXXXX)"
	fi
	printf ' %7s\n' "$stored"
}

wait_for_port() {
	for _ in {1..300}; do
		if run_in_site $origin bash -c ": <'/dev/tcp/$1/$2'" 2>/dev/null; then return; fi
		sleep 0.1
	done
	echo "$0: nothing listens on $1:$2" >&2
	exit 1
}

# start_server SITE PORT COMMAND... starts a peer's server.
start_server() {
	select_network "$1"
	"${network_prefix[@]}" "${@:3}" >"server-$2.log" 2>&1 &
	server_pids+=($!)
	measured_pids=("${server_pids[@]}")
	wait_for_port "$(get_host "$1")" "$2"
}

stop_servers() {
	stop_processes "${server_pids[@]}" "${forwarder_pids[@]}"
	server_pids=() forwarder_pids=()
	rm -rf stored cache
}

# connect_sites CLIENT_SITE SERVER_SITE PORT sets address, at which the client reaches the server.
connect_sites() {
	address=$(get_host "$2"):$3
	[[ $mode != unshaped && $mode != packets ]] || return 0
	local host
	host=$(get_host "$1")
	socat -b 262144 "TCP-LISTEN:$3,bind=$host,fork,reuseaddr,nodelay,backlog=1024" "PROXY:$host:$address,proxyport=$proxy_port,nodelay" 2>/dev/null &
	forwarder_pids+=($!)
	address=$host:$3
	wait_for_port "$host" "$3"
}

write_fedstore() { run_as $origin-user publish "data/$shape" --name "$shape" && run_as $origin-user protect "$shape:"; }

measure_fedstore() {
	mapfile -t measured_pids < <(jq '.sites[].processes[].pid' status.json)
	mapfile -t stored_directories < <(jq -r '.sites[].disks[] | select(.holds == "fragments") | .path' status.json)
	stored_before=$(get_size "${stored_directories[@]}")
	measure fedstore write write_fedstore
	share_collection "$shape"
	measure fedstore-origin read run_as $collaborator-user fetch "$shape-study:" output --source origin
	measure fedstore-fragments read run_as $collaborator-user fetch "$shape-study:" output --source durable
}

# wait_for_all waits for each process ID, and fails if one failed.
wait_for_all() { for pid; do wait "$pid" || return; done; }

write_restic() {
	local pids=()
	for repository; do
		(cd data && run_in_site $origin restic -r "$repository" -o "rest.connections=$connection_count" backup --no-scan --compression off --read-concurrency 8 "$shape") &
		pids+=($!)
	done
	wait_for_all "${pids[@]}"
}

# create_repositories SITE... sets repositories, and leaves site and port at those of the last.
create_repositories() {
	port=8100 repositories=()
	for site; do
		port=$((port + 1))
		mkdir -p "stored/$port"
		start_server "$site" $port rclone serve restic "stored/$port" --addr "$(get_host "$site"):$port"
		connect_sites $origin "$site" $port
		repositories+=("rest:http://$address/")
		run_in_site $origin restic -r "${repositories[-1]}" init >/dev/null
	done
}

read_restic() { run_in_site $collaborator restic -r "$1" -o "rest.connections=$connection_count" restore latest --no-lock --target output; }

# measure_restic SITE... writes one encrypted copy to each site at once.
measure_restic() {
	create_repositories "$@"
	stored_directories=(stored) stored_before=0
	measure "restic-x$#" write write_restic "${repositories[@]}"
	connect_sites $collaborator "$site" $port
	measure restic read read_restic "rest:http://$address/"
	stop_servers
}

get_sent_bytes() { run_simulator status --json | jq '[.sites[].sent_bytes] | add'; }

# measure_rewrite PEER COMMAND... prints the wall time, and the bytes that crossed sites per changed byte.
measure_rewrite() {
	local sent_before seconds TIMEFORMAT=%R
	sync -f .
	sent_before=$(get_sent_bytes)
	seconds=$({ time { "${@:2}" && sync -f .; } >command.log 2>&1; } 2>&1) || { cat command.log >&2; exit 1; }
	printf '%-6s %-10s %6.2f s %6.2fx\n' "$shape" "$1" "$seconds" "$(jq -n "($(get_sent_bytes) - $sent_before) / $changed_bytes")"
}

# verify_restore COMMAND... compares what the command writes in output with the source.
verify_restore() {
	"$@" >command.log 2>&1 || { cat command.log >&2; exit 1; }
	diff -r "data/$shape" "output/$shape" >&2
	rm -r output
}

# measure_churn runs fedstore first in each round, since its agent would otherwise hash the changes untimed.
measure_churn() {
	create_repositories site02 site03 site04 site02
	{ write_fedstore && write_restic "${repositories[@]}"; } >command.log 2>&1 || { cat command.log >&2; exit 1; }
	for _ in 1 2 3; do
		changed_bytes=$(go run -C "$bench_directory" ./churn "$work_directory/data/$shape")
		echo "$shape: $changed_bytes bytes of blocks changed"
		measure_rewrite fedstore run_as $origin-user protect "$shape:"
		measure_rewrite restic-x3 write_restic "${repositories[@]:0:3}"
		measure_rewrite restic-x1 write_restic "${repositories[3]}"
	done
	share_collection "$shape"
	verify_restore run_as $collaborator-user fetch "$shape-study:" output --source durable
	for repository in "${repositories[@]}"; do verify_restore read_restic "$repository"; done
	stop_servers
}

measure_rclone() {
	start_server $origin 8200 rclone serve webdav "data/$shape" --addr "$(get_host $origin):8200" --read-only
	connect_sites $collaborator $origin 8200
	measure rclone read run_in_site $collaborator rclone copy :webdav: "output/$shape" --webdav-url "http://$address" --webdav-pacer-min-sleep 0 \
		--transfers "${RCLONE_TRANSFERS:-512}" --checkers 64 --inplace --no-check-dest "${range_flags[@]}"
	stop_servers
}

read_tar() {
	local pids=()
	mkdir output
	for address in "${addresses[@]}"; do
		tar -x -b 512 -B -C output <"/dev/tcp/${address/://}" &
		pids+=($!)
	done
	wait_for_all "${pids[@]}"
}

# measure_tar divides the files among parallel streams beforehand. Nothing is encrypted or verified.
measure_tar() {
	(cd data && find "$shape" -type f | sort) >list
	split -n l/$stream_count -d -a 1 list list.
	addresses=()
	for ((index = 0; index < stream_count; index++)); do
		start_server $origin $((8300 + index)) socat "TCP-LISTEN:$((8300 + index)),bind=$(get_host $origin),fork,reuseaddr" \
			"EXEC:tar -c -b 512 -C data -T $work_directory/list.$index,nofork"
		connect_sites $collaborator $origin $((8300 + index))
		addresses+=("$address")
	done
	sleep 1 # The streams that the port checks started have to end first.
	measure tar read read_tar
	stop_servers
}

copy_s3() {
	rclone copy "$@" --transfers 32 --checkers 32 --no-check-dest --s3-chunk-size 16M --s3-no-head --s3-no-check-bucket \
		--use-server-modtime --s3-disable-checksum --s3-use-unsigned-payload true
}
write_minio() { copy_s3 "data/$shape" :s3:bucket; }

# measure_minio http|https uses one process with Reed-Solomon 8+2 over ten directories.
measure_minio() {
	local scheme=$1 host certificates=$work_directory/certificates-$1
	host=$(get_host site02)
	address=$host:8400 stored_directories=(stored) stored_before=0
	mkdir -p "$certificates"
	if [[ $scheme == https ]]; then
		openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=minio -addext "subjectAltName=IP:$host" \
			-keyout "$certificates/private.key" -out "$certificates/public.crt" 2>/dev/null
		local -x RCLONE_CA_CERT=$certificates/public.crt
	fi
	export MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_BROWSER=off MINIO_UPDATE=off MINIO_CI_CD=on
	export RCLONE_S3_PROVIDER=Minio RCLONE_S3_ENDPOINT=$scheme://$address RCLONE_S3_ACCESS_KEY_ID=benchmark RCLONE_S3_SECRET_ACCESS_KEY=benchmark
	start_server site02 8400 minio server --quiet --certs-dir "$certificates" --address "$address" "$work_directory/stored/disk{1...10}"
	rclone mkdir :s3:bucket
	measure "minio-$scheme" write write_minio
	measure "minio-$scheme" read copy_s3 :s3:bucket "output/$shape" --fast-list --inplace
	stop_servers
}

for shape in "${shapes[@]}"; do
	echo "$shape: $(find "data/$shape" -type f | wc -l) files, $(get_size "data/$shape") bytes"
	[[ $mode == churn ]] || measure_fedstore
	case $mode-$shape in
		churn-*) measure_churn ;;
		shaped-*) measure_restic site02 site03 site04; measure_rclone; measure_tar ;;
		packets-*) measure_restic site02 site03 site04; measure_rclone ;;
		unshaped-large) measure_restic site02; measure_minio http; measure_minio https ;;
		unshaped-small) measure_restic site02 ;;
		unshaped-sample) measure_minio http ;;
	esac
done
