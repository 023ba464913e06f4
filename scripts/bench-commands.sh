#!/usr/bin/env bash
# Times the commands of `kestrel` on a new local cluster with 2 million resting orders and 40,000 sessions: the reads beside
# the reference load, and then the commands that end orders or need a stopped replica. It prints milliseconds.
#
# Usage: scripts/bench-commands.sh [LOAD_SECONDS [BENCH_OPTION...]]
#   KESTREL_BASE_PORT   the first of seven free ports
#   KESTREL_PROGRAMS    a directory with kestrel and kestrel-lab, instead of a new release build
set -euo pipefail
cd "$(dirname "$0")/.."
load_seconds=${1:-25}
programs=$(realpath -m "${KESTREL_PROGRAMS:-target/release}")
[[ -v KESTREL_PROGRAMS ]] || cargo build --quiet --release --locked --bins

directory=$(mktemp -d "$PWD/target/bench-commands.XXXXXX")
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$directory"' EXIT
cd "$directory"
export KESTREL_DIR=$directory/cluster

# Prints the duration of one command, and its last line if it fails. Arguments: those of `kestrel`.
time_command() {
  local start_us=${EPOCHREALTIME/./} failure=
  "$programs/kestrel" "$@" >output 2>&1 || failure=" FAILED: $(tail -1 output)"
  echo "$(((${EPOCHREALTIME/./} - start_us) / 1000)) $*$failure"
}

time_command cluster init --clients 17 --base-port "${KESTREL_BASE_PORT:-7400}"
"$programs/kestrel" cluster up >cluster.log 2>&1 &
cluster=$!
"$programs/kestrel" status --all --wait 60 >/dev/null
"$programs/kestrel-lab" bench --dir "$KESTREL_DIR" --clients 16 --resting-orders 2000000 --seconds "$load_seconds" \
  "${@:2}" >bench.log 2>&1 &
load=$!
until grep -q measuring bench.log; do
  kill -0 $load || { cat bench.log; exit 1; }
  sleep 0.1
done

# Client 16 is the one that the load does not use, and S0000 the deepest symbol.
export KESTREL_CLIENT=16 KESTREL_FIRM=0
while read -ra arguments; do time_command "${arguments[@]}"; done <<'END'
status
market
symbols
order sell ACME 9 --price 10 --id 1
order replace 1 8 --price 11 --id 2
order get 2
order list
order cancel 2
order mass-cancel
session close
book S0000
book S0000 --snapshot
watch trades --count 1
watch depth --count 1 --from-start
firm clients
firm sessions 0
firm quotas
firm approvals
firm orders 0
firm orders
firm set-limits 0 --open-orders-max 9000000
data inspect --replica 0
data backup --replica 0 --to backup
END
kill -0 $load 2>/dev/null || echo "the load ended before the last read; raise LOAD_SECONDS"
wait $load || tail -1 bench.log

while read -ra arguments; do time_command "${arguments[@]}"; done <<'END'
firm cancel-orders 0
firm close-sessions 0
firm revoke 7
firm kill-switch engage 14
audit export --replica 0 --log log
audit export --replica 0 --orders orders --trades trades
audit verify --log log --orders orders --trades trades
audit extract --log log --positions positions
audit prune --replica 0
END

kill $cluster
wait $cluster || true
time_command data salvage --replica 0 --to salvage
time_command data repair --replica 0
mv cluster/replica-0/data previous-data
time_command data restore --replica 0 --from backup
