#!/usr/bin/env bash
# Records how gateway-0.2.0.tar.xz was written, with the binaries of release 0.2.0 (commit 30394c2), and
# gateway-0.3.0.tar.xz, with those of release 0.3.0 (commit 415de31).
# The samples are never written again: they stand for the data of those releases' users. Their keys protect nothing else.
#
# Usage: write-gateway-0.2.0-sample.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT RELEASE
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/gateway-sample-setup.sh"

start_configured_gateway() { # CLIENT STATE_DIRECTORY SESSION_SETTINGS
  cat >gateway.toml <<END
listen_address = "127.0.0.1:$gateway_port"
client = $1
state_directory = "$2"
session = [{ $3, password = "secret" }]
END
  chmod 600 gateway.toml
  start_gateway
}

start_copy_gateway() {
  start_configured_gateway 7 copy-state 'comp_id = "BETA", id = 2, drop_copy = true'
}

kestrel cluster init --clients 8 --base-port "$3"
start_replicas 0 1 2 3 4 5 6
kestrel firm drop-copy 7 --firm 0
start_copy_gateway
log_on BETA 1
exchange_messages 5 2 '58=offline'
kill_gateway

# ALPHA has a replaced order and a canceled one. One fill waits in the gateway.
terms='60=20270101-00:00:00|40=2|59=1'
start_configured_gateway 0 gateway-state 'comp_id = "ALPHA", id = 1'
log_on ALPHA 1
exchange_messages D 2 "11=first|1=ACCT|55=REST|54=2|38=9|44=8|$terms"
exchange_messages G 3 "11=rest|41=first|55=REST|54=2|38=10|44=7|$terms"
exchange_messages D 4 "11=done|55=DONE|54=1|38=1|44=1|$terms"
exchange_messages F 5 '11=undo|41=done|55=DONE|54=1|60=20270101-00:00:00'
exec 3>&-
sleep 1
kestrel order buy REST 1 --price 7 --client 1
sleep 2
kill_gateway

# Five copies wait in the drop copy gateway. Neither gateway has read the second fill.
start_copy_gateway
sleep 3
kill_gateway
kestrel order buy REST 2 --price 7 --client 1
stop_replicas 0 1 2 3 4 5 6
write_archive "gateway-$4"
