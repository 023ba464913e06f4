#!/usr/bin/env bash
# Runs the reference load on a new local cluster of seven replicas. Beside it, replica 0 repeatedly exports its new
# batches, verifies them and prunes. It prints each step's rate and memory, the replica's disk and memory, and the
# load's latency during each kind of step. It needs jq and GNU time, and 15 GB of disk for 30 minutes at the default interval.
#
# Usage: scripts/bench-audit.sh [MINUTES [INTERVAL_SECONDS [CLIENT_KEYS [BENCH_OPTION...]]]]
#   KESTREL_BASE_PORT          the first of seven free ports
#   KESTREL_EXPORT_DIRECTORY   where the exports go; by default beside the replicas' data
#   KESTREL_AUDIT_OPTIONS      further options of export and verify, such as --normal-priority
#   KESTREL_STREAM_BYTES_MAX   each replica's stream_bytes_max; the default of 1 GiB takes over an hour to fill
#   KESTREL_PROGRAMS           a directory with kestrel and kestrel-lab, instead of a new release build
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=$((${1:-5} * 60))
interval=${2:-90}
client_count=${3:-16}
bench_options=("${@:4}")
read -ra audit_options <<<"${KESTREL_AUDIT_OPTIONS:-}"
programs=${KESTREL_PROGRAMS:-target/release}
[[ -v KESTREL_PROGRAMS ]] || cargo build --quiet --release --locked --bins

directory=$(mktemp -d target/bench-audit.XXXXXX)
exports=$(mktemp -d "${KESTREL_EXPORT_DIRECTORY:-$directory}/exports.XXXXXX")
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$exports" "$directory"' EXIT
touch "$directory/steps"
export KESTREL_DIR=$directory/cluster

# Runs a command of `kestrel audit`, and appends its name, start and end to the file of steps. It sets step_seconds and
# step_mib, and leaves the output in step.log. Arguments: the step's name, and the command's arguments.
run_step() {
  local start=$EPOCHREALTIME
  command time --format '%e %M' --output "$directory/usage" "$programs/kestrel" audit "${@:2}" \
    >"$directory/step.log" 2>&1 || { cat "$directory/step.log"; exit 1; }
  echo "{\"name\": \"$1\", \"start\": $start, \"end\": $EPOCHREALTIME}" >>"$directory/steps"
  read -r step_seconds step_mib <"$directory/usage"
  step_mib=$((step_mib / 1024))
}

# Prints the last step's thousands of requests per second, and its peak memory. Argument: the number of requests.
format_step() {
  awk -v count="$1" -v seconds="$step_seconds" -v mib="$step_mib" \
    'BEGIN { printf "%8.0f %5d", count / 1000 / (seconds + 0.005), mib }'
}

# Prunes the other replicas, whose exports would run on their own machines, and frees the exports, which a venue keeps.
# Removing those at once would stall the logs on a file system that discards freed blocks.
remove_other_files() {
  local start=$EPOCHREALTIME file replica
  for replica in {1..6}; do
    "$programs/kestrel" audit prune --replica "$replica" --discard-unexported >/dev/null
  done
  for file in "$exports"/new.*; do
    while [[ -s $file ]]; do truncate --size=-4M "$file"; sleep 0.02; done
    rm "$file"
  done
  echo "{\"name\": \"harness\", \"start\": $start, \"end\": $EPOCHREALTIME}" >>"$directory/steps"
}

# Prints the MiB that du counts for its arguments. The replica may remove a file meanwhile.
measure_mib() {
  { du -csm "$@" 2>/dev/null || true; } | tail -1 | cut -f1
}

run_cycle() {
  local files=(--log "$exports/new.log" --orders "$exports/new.orders" --trades "$exports/new.trades")
  local data=$KESTREL_DIR/replica-0/data
  local archive_mib request_count columns export_mib
  archive_mib=$(measure_mib "$data/archive")

  run_step export export --replica 0 --new "${files[@]}" "${audit_options[@]}"
  request_count=$(grep -Po '^Exported .*: \K[0-9,]+(?= request)' "$directory/step.log" | tr -d ,)
  columns=$(format_step "$request_count")
  export_mib=$(measure_mib "$exports"/new.*)
  run_step verify verify --state "$exports/state" "${files[@]}" "${audit_options[@]}"
  columns+=" $(format_step "$request_count")"
  run_step prune prune --replica 0
  columns+=" $(format_step "$request_count")"

  printf '%6d %10d %s %7d %7d %7d %7d %8d %7d\n' $((SECONDS - start_seconds)) "$request_count" "$columns" "$export_mib" \
    "$archive_mib" "$(measure_mib "$data/archive")" "$(measure_mib "$data/streams")" \
    "$(measure_mib --exclude=archive --exclude=streams "$data")" \
    "$(awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$(<"$KESTREL_DIR/replica-0/pid")/status")"

  remove_other_files
}

# Prints the highest latency of each 100 ms, as percentiles, by the step that ran during it.
print_latencies() {
  jq --raw-output --slurpfile steps "$directory/steps" '
    def get_percentile($share): sort | .[(length - 1) * $share | floor];
    (.start_unix_ns / 1e9) as $start | (.timeline.interval_ms / 1000) as $width
    | "load: \(.completed) completed, \(.refused) refused, \(.unanswered) unanswered, latency in us \(.latency_us)",
      (.timeline.latency_max_us | to_entries
        | map(($start + (.key + 0.5) * $width) as $time
          | .step = first(($steps[] | select(.start <= $time and $time < .end) | .name), "none"))
        | group_by(.step)[] | map(.value) as $maxima
        | "step \(.[0].step): \(length) intervals, highest latency in us: median \($maxima | get_percentile(0.5)), "
          + "p90 \($maxima | get_percentile(0.9)), max \($maxima | max)")
  ' "$directory/report.json"
}

"$programs/kestrel" cluster init --clients "$client_count" --base-port "${KESTREL_BASE_PORT:-7400}" >/dev/null
if [[ -v KESTREL_STREAM_BYTES_MAX ]]; then
  for replica in {0..6}; do
    echo "stream_bytes_max = $KESTREL_STREAM_BYTES_MAX" >>"$KESTREL_DIR/replica-$replica/replica.toml"
  done
fi
"$programs/kestrel" cluster up >"$directory/cluster.log" 2>&1 &
"$programs/kestrel" status --all --wait 60 >/dev/null
"$programs/kestrel-lab" bench --dir "$KESTREL_DIR" --resting-orders 2000000 --seconds "$seconds" --quiet \
  --report "$directory/report.json" "${bench_options[@]}" >"$directory/bench.log" 2>&1 &
load=$!
start_seconds=$SECONDS

echo '                          export         verify          prune  export archive archive   event  log and replica'
echo '                                                                 files  before   after streams  checkp.  memory'
echo 'second   requests      k/s   MiB      k/s   MiB      k/s   MiB     MiB     MiB     MiB     MiB      MiB     MiB'
# A cycle that overruns its interval delays the next one. None begins after the load has ended.
for ((deadline = interval; deadline < seconds && SECONDS - start_seconds < seconds; deadline += interval)); do
  remaining=$((start_seconds + deadline - SECONDS))
  ((remaining <= 0)) || sleep "$remaining"
  run_cycle
done
# After thousands of other children, the shell no longer knows the exit status of the load.
wait $load 2>/dev/null || [[ -s $directory/report.json ]] || { cat "$directory/bench.log"; exit 1; }
print_latencies
