#!/usr/bin/env bash
# Records how named-gateway.tar.xz was written, with the binaries of release 0.3.0 (commit 415de31).
# The sample is never written again: it stands for the data of that release's users. Its keys protect nothing else.
#
# Usage: write-named-gateway-sample.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/gateway-sample-setup.sh"

gateway_comp_id=DESK
kestrel cluster init --clients 2 --base-port "$3"
start_replicas 0 1 2 3 4 5 6
cat >gateway.toml <<END
listen_address = "127.0.0.1:$gateway_port"
comp_id = "$gateway_comp_id"
session = [{ comp_id = "ALPHA", id = 1, password = "secret" }]
END
chmod 600 gateway.toml
start_gateway
log_on ALPHA 1
exchange_messages D 2 '11=rest|55=REST|54=2|38=9|40=2|44=8|59=1|60=20270101-00:00:00'
sleep 1
kill_gateway
stop_replicas 0 1 2 3 4 5 6
write_archive named-gateway
