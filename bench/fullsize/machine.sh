#!/bin/bash
# Runs one step of the benchmark at full size on one machine. docs/performance/full-size.md lists the steps.
#
#   SITE, HOST          the machine's site, and its address
#   BINARY_DIRECTORY    has fedstore and fullsize
#   STATE_DIRECTORY     for metadata, logs and two collections; DISK_DIRECTORY is for fragments
#   INPUT_DIRECTORY     has the tokens and profiles that earlier steps, on any machine, wrote to OUTPUT_DIRECTORY
#   FILE_COUNT, COLLECTION_BYTES    the size of one collection
set -euo pipefail
: "${SITE:?}"
PATH=$BINARY_DIRECTORY:$PATH
state=$STATE_DIRECTORY
node_flags=(--host "$HOST" --listen-host 0.0.0.0 --allow-shared-device --metadata-disk "$state/meta1" --metadata-disk "$state/meta2")
for disk in {01..10}; do node_flags+=(--disk "$DISK_DIRECTORY/disk$disk"); done

run_as() { fedstore --profile "$state/$1" --timeout 5m "${@:2}"; }

start_node() { fedstore serve "$1" --config "$state/config/$2.toml" >>"$state/$2.log" 2>&1 & }

copy_profile() { [[ -d $state/$2 ]] || cp -R "$INPUT_DIRECTORY/$1" "$state/$2"; }

run_generator() { fullsize -seed "$1" -file-count "$FILE_COUNT" -total-bytes "$COLLECTION_BYTES" "${@:2}"; }

# run_timed LABEL COMMAND... appends the label, the exit code and the times of the command to times.txt.
run_timed() {
  local start=$EPOCHREALTIME exit_code=0
  "${@:2}" >>"$OUTPUT_DIRECTORY/commands.log" 2>&1 || exit_code=$?
  echo "$1 $exit_code $start $EPOCHREALTIME" >>"$OUTPUT_DIRECTORY/times.txt"
  return $exit_code
}

# start_site PLEDGE LINK_MBIT COMMAND... runs `init` or `site join`, and starts the site's first three nodes.
start_site() {
  run_as admin "${@:3}" "${node_flags[@]}" --config-dir "$state/config" --base-port "${BASE_PORT:-7400}" --region all \
    --pledge "$1" --link-mbit "$2" --metrics-address "127.0.0.1:$((${BASE_PORT:-7400} + 10))"
  for role in core gateway store; do start_node $role $role; done
}

# approve_sites COUNT approves requests until COUNT sites have joined.
approve_sites() {
  until (($(fedstore --profile "$state/admin" site list --json --timeout 3s 2>/dev/null | wc -l) >= $1)); do
    for request in $(fedstore --profile "$state/admin" site requests --timeout 3s 2>/dev/null | sed -n 's/.*site approve //p'); do
      run_as admin site approve "$request" >/dev/null || true # Another site may have completed it.
    done
    sleep 1
  done
}

# save_collection NUMBER generates, publishes and protects the collection of that agent.
save_collection() {
  run_timed "generate $1" run_generator "$1" generate "$state/data/$1" &&
    run_timed "publish $1" run_as "user$1" publish "$state/data/$1" --name "data$1" &&
    run_timed "protect $1" run_as "user$1" protect "data$1:" --json
}

# compare_collection NUMBER PROFILE TARGET SUBDIRECTORY FLAG... fetches TARGET, and compares it with its seed.
compare_collection() {
  local directory=$state/fetched$1 exit_code=0
  run_timed "fetch $1" run_as "$2" fetch "$3" "$directory" --json "${@:5}" &&
    run_timed "compare $1" run_generator "$1" compare "$directory/$4" || exit_code=$?
  rm -rf "$directory"
  return $exit_code
}

step=$1
shift
case $step in
found) # PLEDGE LINK_MBIT OTHER_SITE...
  start_site "$1" "$2" init --site "$SITE"
  for site in "${@:3}"; do run_as admin site invite "$site" >"$OUTPUT_DIRECTORY/$site.token"; done
  ;;
join) # PLEDGE LINK_MBIT
  start_site "$1" "$2" site join --token-file "$INPUT_DIRECTORY/$SITE.token"
  ;;
admit) # SITE_COUNT
  approve_sites "$1"
  run_as admin user add researcher | run_as user login --token-file -
  cp -R "$state/admin" "$OUTPUT_DIRECTORY/$SITE-admin"
  cp -R "$state/user" "$OUTPUT_DIRECTORY/$SITE-user"
  ;;
add-store) # NAME
  copy_profile "$SITE-admin" admin
  run_as admin site add-node store --name "$1" --port "$((${BASE_PORT:-7400} + 2))" --config "$state/config/store.toml" "${node_flags[@]}"
  start_node store store
  ;;
add-agent) # NUMBER
  copy_profile "$SITE-user" "user$1"
  mkdir -p "$state/data"
  run_as "user$1" agent enroll --name "agent$1" --publish-root "$state/data" --state-dir "$state/agent$1" --config "$state/config/agent$1.toml"
  start_node agent "agent$1"
  ;;
save) # NUMBER
  save_collection "$1"
  rm -r "${state:?}/data/$1"
  ;;
share) # NUMBER READER_SITE: the owner's part of the main job
  save_collection "$1"
  run_as "user$1" project create "study$1"
  run_timed "add $1" run_as "user$1" project add "study$1" "data$1:"
  run_timed "grant $1" run_as "user$1" grant "study$1" "researcher@$2"
  ;;
read) # NUMBER FLAG...: the reader's part
  copy_profile "$SITE-user" user
  compare_collection "$1" user "study$1:" "data$1" "${@:2}"
  ;;
restore) # NUMBER OWNER_SITE
  copy_profile "$2-user" "owner$1"
  compare_collection "$1" "owner$1" "data$1:" . --snapshot 1 --source durable
  ;;
*)
  echo "the step is $step, expected found, join, admit, add-store, add-agent, save, share, read or restore" >&2
  exit 2
  ;;
esac
