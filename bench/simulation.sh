# shellcheck shell=bash
# The benchmarks' shared set-up. Sourcing this file creates work_directory, which is removed at exit,
# after its simulation has stopped.
bench_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
work_directory=$(realpath "$(mktemp -d)")

# select_binary PATH sets fedstore, which the other functions run.
select_binary() { fedstore=$(realpath "$1"); }

# build_binary selects a new build of this tree.
build_binary() {
  select_binary "$work_directory/fedstore"
  CGO_ENABLED=0 go build -C "$bench_directory/.." -o "$fedstore" ./cmd/fedstore
}

# run_simulator SUBCOMMAND [ARGUMENT...] runs `fedstore sim` on the simulation in work_directory/sim.
run_simulator() { "$fedstore" sim "$1" --dir "$work_directory/sim" "${@:2}"; }

# select_network SITE sets network_prefix, which runs a program in the site's network if the links are packet-level.
select_network() {
  network_prefix=()
  [[ ! -L $work_directory/sim/namespaces/$1 ]] || network_prefix=(nsenter "--net=$work_directory/sim/namespaces/$1")
}

# run_in_site SITE PROGRAM ARGUMENT...
run_in_site() { local network_prefix; select_network "$1"; "${network_prefix[@]}" "${@:2}"; }

# run_as PROFILE ARGUMENT... runs fedstore with a profile of the simulation, such as site01-user.
run_as() { run_in_site "${1%%-*}" "$fedstore" --profile "$work_directory/sim/profiles/$1" "${@:2}"; }

# run_concurrently FUNCTION ARGUMENT... calls the function for each argument, and fails if one call fails.
run_concurrently() {
  local argument pid pids=()
  for argument in "${@:2}"; do "$1" "$argument" & pids+=($!); done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# print_duration LABEL COMMAND...
print_duration() {
  local start=$EPOCHREALTIME
  "${@:2}"
  awk -v label="$1" -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s %.2f s\n", label, end - start }'
}

print_unshaped_links() { printf 'link_mbit = 0\nround_trip_ms = 0\n'; }

# print_sites COUNT prints the topology's entries of site01 and the following sites.
print_sites() { printf '[[site]]\nname = "site%02d"\n' $(seq "$1"); }

# start_simulation replaces the simulation with one of the topology on standard input. Its agents may
# publish work_directory/data.
start_simulation() {
  local topology=$work_directory/topology.toml log=$work_directory/start.log
  cat >"$topology"
  remove_simulation
  mkdir -p "$work_directory/data"
  run_simulator up --topology "$topology" --publish-root "$work_directory/data" >"$log" 2>&1 || { cat "$log" >&2; return 1; }
}

remove_simulation() {
  run_simulator down >/dev/null 2>&1 || true # It fails if there is none.
  rm -rf "$work_directory/sim"
}

# share_collection NAME grants site14's user the project NAME-study, with all of site01's collection NAME.
share_collection() {
  run_as site01-user project create "$1-study"
  run_as site01-user project add "$1-study" "$1:"
  run_as site01-user grant "$1-study" researcher@site14
} >/dev/null

remove_work_directory() {
  [[ ! -v fedstore ]] || remove_simulation
  rm -rf "$work_directory"
}
trap remove_work_directory EXIT
