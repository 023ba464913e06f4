#!/usr/bin/env bash
# Sends one load with the client library and through the FIX gateway, alternately, to a new local cluster of seven replicas.
#   scripts/bench-gateway.sh [SECONDS [RATE [RUNS]]]   latency; the defaults (12, 50000, 3) take about 90 s
#   scripts/bench-gateway.sh 12 150000                 capacity; it fails if a request is refused or unanswered
#   scripts/bench-gateway.sh memory                    the gateway's memory for a resting order, and `kestrel order list`
# KESTREL_BASE_PORT names the first of nine free ports, and KESTREL_GATEWAY_SETTINGS adds lines to gateway.toml.
# KESTREL_PROGRAMS names a directory with `kestrel` and `examples/fix_load`, which are otherwise built.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${KESTREL_BASE_PORT:-7400}
gateway_port=$((port + 7))
metrics_port=$((port + 8))
programs=${KESTREL_PROGRAMS:-target/release}
[[ -v KESTREL_PROGRAMS ]] ||
  cargo build --quiet --release --locked -p kestrel -p kestrel-gateway --bin kestrel --example fix_load

directory=$(mktemp -d target/bench-gateway.XXXXXX)
trap 'jobs -pr | xargs -r kill; wait; rm -r "$directory"' EXIT
"$programs/kestrel" cluster init --dir "$directory/cluster" --base-port "$port" >/dev/null
"$programs/kestrel" cluster up --dir "$directory/cluster" >"$directory/cluster.log" 2>&1 &
"$programs/kestrel" status --dir "$directory/cluster" --all --wait 60 >/dev/null

(umask 077 && cat >"$directory/cluster/gateway.toml") <<END
listen_address = "127.0.0.1:$gateway_port"
metrics_address = "127.0.0.1:$metrics_port"
client = 1
${KESTREL_GATEWAY_SETTINGS:-}
session = [{ comp_id = "LOAD", id = 1, password = "load" }]
END
"$programs/kestrel" gateway --dir "$directory/cluster" 2>"$directory/gateway.log" &
gateway=$!
until grep -qs 'opened a cluster session' "$directory/gateway.log"; do
  kill -0 "$gateway"
  sleep 0.1
done

# Arguments: options of fix_load.
send_fix_load() {
  "$programs/examples/fix_load" "$@" gateway --address "127.0.0.1:$gateway_port" --sender LOAD --password load
}

# Prints the gateway's peak memory in KiB.
get_peak_memory() {
  awk '/VmHWM/ { print $2 }' "/proc/$gateway/status"
}

print_stages() {
  echo "gateway stage    passes   mean us   p99 us below"
  exec 3<>"/dev/tcp/127.0.0.1/$metrics_port"
  printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
  awk -F '[{}" ]+' '
    /^kestrel_gateway_stage_seconds_sum/ { sum = $NF }
    /^kestrel_gateway_stage_seconds_count/ { count = $NF; stage = $3 }
    /^kestrel_gateway_stage_seconds_bucket/ && count > 0 && $NF >= 0.99 * count {
      printf "%-13s %9d %9.0f %14.0f\n", stage, count, sum / count * 1e6, $3 * 1e6
      count = 0
    }' <&3 | sort
}

# Argument: the count of requests that the gateway has served.
print_thread_times() {
  for thread in "/proc/$gateway/task/"*; do
    awk -v name="$(<"$thread/comm")" -v count="$1" \
      '$1 / count > 50 { printf " %s %.1f", name, $1 / count / 1000 }' "$thread/schedstat"
  done
}

# Arguments: a route, and a column of the results. Prints the column's median over the runs.
get_median() {
  awk -v route="$1" -v column="$2" '$1 == route { print $column }' "$directory/results" | sort -n |
    awk '{ values[NR] = $1 } END { print values[int((NR + 1) / 2)] }'
}

compare_latencies() {
  local seconds=${1:-12} rate=${2:-50000} run_count=${3:-3}
  local load=(--rate "$rate" --seconds "$seconds")
  for _ in $(seq "$run_count"); do
    printf 'direct   '
    "$programs/examples/fix_load" "${load[@]}" direct --dir "$directory/cluster" --client 2
    printf 'gateway  '
    send_fix_load "${load[@]}"
  done | tee "$directory/results"
  print_stages

  printf 'median of %s runs at %s requests/s, in us:' "$run_count" "$rate"
  local percentile direct_us gateway_us
  for percentile in p50:3 p99:6; do
    direct_us=$(get_median direct "${percentile#*:}")
    gateway_us=$(get_median gateway "${percentile#*:}")
    printf ' %s direct %s, gateway %s, added %s;' "${percentile%:*}" "$direct_us" "$gateway_us" $((gateway_us - direct_us))
  done
  echo " CPU per request:$(print_thread_times $((run_count * rate * (seconds + 1))))"
}

# The first million orders also fill the bounded resend store, so the second million gives the cost of an order.
measure_resting_orders() {
  local load=(--resting --rate 20000 --seconds 49) first_peak start_time order_count
  send_fix_load "${load[@]}" >/dev/null
  first_peak=$(get_peak_memory)
  send_fix_load "${load[@]}" >/dev/null
  echo "resting orders: peak $((first_peak / 1024)) MiB at 1,000,000," \
    "then $((($(get_peak_memory) - first_peak) * 1024 / 1000000)) bytes each"

  start_time=$(date +%s%N)
  order_count=$("$programs/kestrel" order list --dir "$directory/cluster" --client 1 --session 1 | grep -c buy)
  echo "order list: $order_count orders, $((order_count * 1000000000 / ($(date +%s%N) - start_time)))/s"
}

if [[ ${1:-} == memory ]]; then
  measure_resting_orders
else
  compare_latencies "$@"
fi
