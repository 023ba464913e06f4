#!/usr/bin/env bash
# Times the FIX gateway and the client library alternately, on a new local cluster of seven replicas.
# Then measures the gateway's memory for a resting order, and the rate of `kestrel order list`.
# Usage: scripts/bench-gateway.sh [SECONDS [RATE...]]. KESTREL_BASE_PORT names the first of eight free ports.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-20}
rates=("${@:2}")
((${#rates[@]})) || rates=(100 50000)
port=${KESTREL_BASE_PORT:-7400}
programs=${KESTREL_PROGRAMS:-target/release}
[[ -v KESTREL_PROGRAMS ]] || cargo build --quiet --release --locked --bins --example fix_load

directory=$(mktemp -d target/bench-gateway.XXXXXX)
trap 'jobs -pr | xargs -r kill; wait; rm -r "$directory"' EXIT
"$programs/kestrel" cluster init --dir "$directory/cluster" --base-port "$port" >/dev/null
"$programs/kestrel" cluster up --dir "$directory/cluster" >"$directory/cluster.log" 2>&1 &
"$programs/kestrel" status --dir "$directory/cluster" --all --wait 60 >/dev/null

# Sets `gateway` to the process id. Arguments: the value of sync_journal, and the session id.
start_gateway() {
  (umask 077 && cat >"$directory/cluster/gateway.toml") <<END
listen_address = "127.0.0.1:$((port + 7))"
client = 1
sync_journal = $1
session = [{ comp_id = "LOAD$2", id = $2, password = "load" }]
END
  rm -f "$directory/gateway.log"
  "$programs/kestrel" gateway --dir "$directory/cluster" 2>"$directory/gateway.log" &
  gateway=$!
  until grep -qs 'opened a cluster session' "$directory/gateway.log"; do
    kill -0 "$gateway"
    sleep 0.1
  done
}

stop_gateway() {
  kill "$gateway"
  wait "$gateway" || true
}

# Arguments: the session id, and options of fix_load.
send_load() {
  "$programs/examples/fix_load" --address "127.0.0.1:$((port + 7))" --sender "LOAD$1" --password load "${@:2}"
}

# Prints the gateway's peak memory in KiB.
get_peak_memory() {
  awk '/VmHWM/ { print $2 }' "/proc/$gateway/status"
}

# Arguments: the rate, and the value of sync_journal.
time_gateway() {
  start_gateway "$2" 900001
  printf '%s/s, gateway with sync_journal = %s: ' "$1" "$2"
  send_load 900001 --rate "$1" --seconds "$seconds" | tr '\n' ' '
  printf 'peak %d MiB, ' $(($(get_peak_memory) / 1024))
  awk -v ticks="$(getconf CLK_TCK)" '{ printf "CPU %.1f s\n", ($14 + $15) / ticks }' "/proc/$gateway/stat"
  stop_gateway
}

# The first million orders also fill the bounded resend store, so the second million gives the cost of an order.
measure_resting_orders() {
  local load=(900002 --resting --rate 20000 --seconds 49) first_peak start_time order_count
  start_gateway false 900002
  send_load "${load[@]}" >/dev/null
  first_peak=$(get_peak_memory)
  send_load "${load[@]}" >/dev/null
  echo "resting orders: peak $((first_peak / 1024)) MiB at 1,000,000," \
    "then $((($(get_peak_memory) - first_peak) * 1024 / 1000000)) bytes each"

  start_time=$(date +%s%N)
  order_count=$("$programs/kestrel" order list --dir "$directory/cluster" --client 1 --session 900002 | grep -c buy)
  echo "order list: $order_count orders, $((order_count * 1000000000 / ($(date +%s%N) - start_time)))/s"
  stop_gateway
}

for rate in "${rates[@]}"; do
  printf '%s/s, client library: ' "$rate"
  "$programs/kestrel-lab" bench --dir "$directory/cluster" --rate "$rate" --seconds "$seconds" --sessions 1 --clients 1 \
    --quiet 2>/dev/null | tr -d ' \n' | grep -o '"latency_us":{[^}]*}' | sed -n 1p
  time_gateway "$rate" false
  time_gateway "$rate" true
done
measure_resting_orders
