#!/usr/bin/env bash
# Records how shared-key.tar.xz was written, with the binaries of release 0.1.0 (commit 0cd7bdb).
# The sample is never written again: it stands for the data of that release's users. Its keys protect nothing else.
#
# Usage: write-shared-key-sample.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/gateway-sample-setup.sh"

kestrel cluster init --clients 8 --base-port "$3"
start_replicas 0 1 2 3 4 5 6

# Two gateways of client 0 have one session each. Its order has a fill that waits in the gateway, and an unread one.
session_id=0
for name in ALPHA BETA; do
  session_id=$((session_id + 1))
  cat >gateway.toml <<END
listen_address = "127.0.0.1:$gateway_port"
state_directory = "${name,,}-state"
session = [{ comp_id = "$name", id = $session_id, password = "secret" }]
END
  start_gateway
  log_on "$name" 1
  exchange_messages D 2 "11=rest|1=$name|55=$name|54=2|38=10|44=5|60=20270101-00:00:00|40=2"
  exchange_messages 5 3 '58=offline'
  kestrel order buy "$name" 1 --price 5 --client 1
  sleep 2
  kill_gateway
  kestrel order buy "$name" 2 --price 5 --client 1
  # It rests behind the trader's order.
  kestrel order sell "$name" 100 --price 5 --client 2
done

stop_replicas 0 1 2 3 4 5 6
write_archive shared-key
