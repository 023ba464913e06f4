#!/usr/bin/env bash
# Records how pending-orders.tar.xz was written, with the binaries of release 0.3.0 (commit 415de31). A preloaded library
# set the wall clock back by two years, so that the orders' day has ended wherever the sample is read.
# The sample is never written again: it stands for the data of that release's users. Its keys protect nothing else.
#
# Usage: write-pending-orders-sample.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/gateway-sample-setup.sh"

kestrel cluster init --clients 2 --base-port "$3"
start_replicas 0 1 2 3 4 5 6
cat >gateway.toml <<END
listen_address = "127.0.0.1:$gateway_port"
session = [{ comp_id = "ALPHA", id = 1, password = "secret" }]
END
chmod 600 gateway.toml
start_gateway
log_on ALPHA 1
exchange_messages H 2 '11=day|54=1'

# A Day order and a GTC order are pending.
stop_replicas 0 1 2 3 4 5 6
terms="55=KES|54=1|38=1|40=2|44=1|60=$(date -u +%Y%m%d-%T)"
send_message D 3 "11=day|$terms|59=0"
send_message D 4 "11=open|$terms|59=1"
sleep 1
kill_gateway
write_archive pending-orders
