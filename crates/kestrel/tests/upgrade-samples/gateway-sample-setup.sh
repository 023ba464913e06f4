# shellcheck shell=bash
# Sourced by the scripts that write a gateway sample, with their arguments. It changes to a scratch directory.
set -euo pipefail
PATH=$(realpath "$1"):$PATH
output_directory=$(realpath "$2")
gateway_port=$(($3 + 7))
export KESTREL_DIR=.

replica_process_ids=()
gateway_process_id=
scratch_directory=$(mktemp --directory)
trap 'kill -KILL "${replica_process_ids[@]}" $gateway_process_id 2>/dev/null || true; rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory"

start_replicas() {
  for id in "$@"; do
    kestrel replica --id "$id" 2>"replica-$id/replica.log" &
    replica_process_ids[id]=$!
  done
  kestrel status --all --wait 30
}

stop_replicas() {
  for id in "$@"; do
    kill "${replica_process_ids[id]}"
    wait "${replica_process_ids[id]}"
    unset "replica_process_ids[id]"
  done
}

start_gateway() {
  rm -f gateway.log
  kestrel gateway 2>gateway.log &
  gateway_process_id=$!
  until grep -qs 'accepting FIX' gateway.log; do sleep 0.1; done
}

kill_gateway() {
  kill -KILL "$gateway_process_id"
  wait "$gateway_process_id" || true
  gateway_process_id=
}

send_message() { # TYPE NUMBER FIELDS
  local body message sum
  body="35=$1|34=$2|49=$sender|52=$(date -u +%Y%m%d-%T)|56=${gateway_comp_id:-KESTREL}|$3|"
  message=$(printf '8=FIX.4.4|9=%d|%s' ${#body} "$body" | tr '|' '\001')
  sum=$(printf %s "$message" | od -An -v -tu1 | awk '{ for (i = 1; i <= NF; i++) sum += $i } END { print sum % 256 }')
  printf '%s10=%03d\001' "$message" "$sum" >&3
}

receive_message() {
  while read -r -t 30 -d $'\001' field <&3 && [[ $field != 10=* ]]; do printf '%s|' "$field"; done
  echo
}

exchange_messages() {
  send_message "$@"
  receive_message
}

log_on() { # SENDER NUMBER
  sender=$1
  exec 3<>"/dev/tcp/127.0.0.1/$gateway_port"
  exchange_messages A "$2" '98=0|108=0|554=secret'
}

write_archive() { # NAME
  tar --create --sort=name --owner=0 --group=0 --exclude='*.log' . | xz -9 >"$output_directory/$1.tar.xz"
}
