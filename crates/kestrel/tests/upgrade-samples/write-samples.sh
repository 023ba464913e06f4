#!/usr/bin/env bash
# Records how release 0.1.0 (commit 0cd7bdb) wrote stopped.tar.xz and killed.tar.xz, how release 0.2.0 (commit
# 30394c2) wrote reconfigured.tar.xz, and how release 0.3.0 (commit 415de31) wrote suspended.tar.xz. The last needs that
# release's Python package in PYTHONPATH.
# The samples are never written again: they stand for the data of those releases' users. Their keys protect nothing else.
#
# Usage: write-samples.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT RELEASE
set -euo pipefail
PATH=$(realpath "$1"):$PATH
output_directory=$(realpath "$2")
base_port=$3
release=$4
export KESTREL_DIR=.

replica_ids=(0 1 2 3 4 5 6)
process_ids=()
scratch_directory=$(mktemp --directory)
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true; rm -rf "$scratch_directory"' EXIT

# Creates and starts seven replicas that take a checkpoint per second of traffic.
start_cluster() {
  cd "$(mktemp --directory --tmpdir="$scratch_directory")"
  kestrel cluster init --clients 4 --base-port "$base_port"
  sed --in-place 's/^checkpoint_interval_us = .*/checkpoint_interval_us = 1000000/' cluster.toml
  for id in "${replica_ids[@]}"; do
    rm -rf "replica-$id/data" "replica-$id/initialized"
    kestrel data init --replica "$id"
    kestrel replica --id "$id" 2>"replica-$id/replica.log" &
    process_ids+=($!)
  done
  kestrel status --all --wait 30
}

stop_replicas() {
  kill "-$1" "${process_ids[@]}"
  wait "${process_ids[@]}" || true
  process_ids=()
}

write_archive() {
  tar --create --sort=name --owner=0 --group=0 --exclude=replica.log . | xz -9 >"$output_directory/$1.tar.xz"
}

administer_clients() {
  for client in 1000001 1000002; do
    kestrel keys client --id "$client"
    kestrel firm register "$client" --firm 0
  done
  kestrel firm set-limits 1000001 --order-quantity-max 500 --open-orders-max 2 --firm 0
  kestrel order sell SAMPLE 100 --price 10 --client 1000001 --id 1
  kestrel order sell SAMPLE 7 --price 11 --client 1000002 --id 1
  kestrel firm revoke 1000002 --keep-orders --firm 0
  kestrel order buy SAMPLE 40 --price 10 --client 3 --receipt receipt
  for firm in 0 1 2 3 4; do
    kestrel firm approve halt HALTED --firm "$firm"
  done
  for firm in 0 1 2 3; do
    kestrel firm approve halt SAMPLE --firm "$firm"
  done
}

write_stopped_sample() {
  start_cluster
  administer_clients
  kestrel-lab bench --dir . --clients 3 --sessions 60 --rate 400 --seconds 2 --history history.csv --report /dev/null
  # A load generator that is killed leaves unacknowledged results in its sessions.
  timeout --signal KILL 1.5 kestrel-lab bench --dir . --clients 3 --sessions 60 --rate 400 --seed 2 || true
  kestrel data backup --replica 6 --to backup-6
  sleep 2
  kestrel order sell SAMPLE 5 --price 12 --client 3 --id 77
  stop_replicas TERM
  kestrel audit export --replica 0 --log log --orders orders.csv --trades trades.csv
  write_archive stopped
}

# Fails unless the kill has left completed requests in batches that no replica holds as final.
write_killed_sample() {
  start_cluster
  kestrel-lab bench --dir . --sessions 60 --rate 3000 --seconds 3 --timeout 1 --history history.csv --report /dev/null &
  local bench_process_id=$!
  sleep 2.5
  stop_replicas KILL
  wait "$bench_process_id" || true
  kestrel-lab verify --dir . --history history.csv --wait-seconds 0 --json >verdict.json || true
  grep --quiet --ignore-case 'missing_\?request' verdict.json && write_archive killed
}

# Gives replica id 6 new keys at the same address.
replace_member() {
  kestrel keys firm --dir new-6 --id 6 --address "127.0.0.1:$((base_port + 6))"
  for firm in 0 1 2 3 4; do
    kestrel firm approve member new-6/public/firm-6.toml --firm "$firm"
  done
  wait "${process_ids[6]}" || true
  rm -rf replica-6
  mv new-6/replica-6 .
  mv new-6/firms/firm-6.key firms/
  rm -rf new-6
  kestrel replica --id 6 2>replica-6/replica.log &
  process_ids[6]=$!
  kestrel status --all --wait 60
}

# Leaves a lapsed lease, a suspended firm with a revoked client, and a pending change of quotas.
remove_authorities() {
  python3 - <<END
import kestrel
client = kestrel.connect(".", client_id=3)
client.arm_cancel_on_disconnect(77)
client.open_session(77).execute(kestrel.NewOrder("LEASED", "sell", 9, 10))
END
  sleep 10
  kestrel order buy LEASED 1 --price 10 --tif ioc --client 3
  kestrel keys client --id 6000001
  kestrel firm register 6000001 --firm 5
  kestrel order sell REVOKED 3 --price 10 --client 6000001
  for firm in 0 1 2 3 4; do
    kestrel firm approve suspend-firm 5 --firm "$firm"
  done
  for firm in 0 1 2 3; do
    kestrel firm approve quotas sessions=1 --of-firms 4 --firm "$firm"
  done
}

write_reconfigured_sample() { # NAME
  start_cluster
  administer_clients
  [[ $1 != suspended ]] || remove_authorities
  kestrel audit export --replica 0 --log first.log
  kestrel audit verify --log first.log --state verified.state
  replace_member
  kestrel order sell SAMPLE 5 --price 12 --client 3 --id 77 --receipt reconfigured.receipt
  kestrel order buy OTHER 5 --price 1 --client 3 --id 78
  kestrel order mass-cancel --symbol OTHER --client 3
  kestrel data backup --replica 6 --to backup-6
  kestrel audit export --replica 0 --new --log second.log
  kestrel audit export --replica 1 --log log --orders orders.csv --trades trades.csv \
    --cancellations cancellations.csv --positions positions.csv --evidence evidence

  kestrel-lab bench --dir . --clients 3 --sessions 30 --rate 300 --seconds 3 --timeout 1 --history history.csv \
    --report /dev/null &
  local bench_process_id=$!
  sleep 1.8
  stop_replicas KILL
  wait "$bench_process_id" || true
  for id in "${replica_ids[@]}"; do
    kestrel data salvage --replica "$id" --to salvage
  done
  write_archive "$1"
}

if [[ $release == 0.1.0 ]]; then
  write_stopped_sample
  until write_killed_sample; do :; done
elif [[ $release == 0.2.0 ]]; then
  write_reconfigured_sample reconfigured
else
  write_reconfigured_sample suspended
fi
