#!/usr/bin/env bash
# Records how gateway.tar.xz was written, with the binaries of release 0.1.0 (commit 0cd7bdb).
# The sample is never written again: it stands for the data of that release's users. Its keys protect nothing else.
#
# Usage: write-gateway-sample.sh RELEASED_BINARY_DIRECTORY OUTPUT_DIRECTORY BASE_PORT
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/gateway-sample-setup.sh"

kestrel cluster init --clients 2 --base-port "$3"
cat >gateway.toml <<END
listen_address = "127.0.0.1:$gateway_port"
session = [{ comp_id = "ALPHA", id = 1, password = "secret" }, { comp_id = "BETA", id = 2, password = "secret" }]
END
start_replicas 0 1 2 3 4 5 6
start_gateway
terms='60=20270101-00:00:00|40=2'

# BETA's fill waits in the gateway.
log_on BETA 1
exchange_messages D 2 "11=offline|55=OFF|54=2|38=10|44=5|$terms"
exchange_messages 5 3 '58=offline'
kestrel order buy OFF 3 --price 5 --client 1

# ALPHA has a partly filled order, a replaced one and a canceled one.
log_on ALPHA 1
exchange_messages D 2 "11=rest|1=ACCT|55=REST|54=2|38=10|44=7|$terms"
kestrel order buy REST 4 --price 7 --client 1
receive_message
exchange_messages D 3 "11=move1|55=MOVE|54=2|38=10|44=9|$terms"
exchange_messages G 4 "11=move2|41=move1|55=MOVE|54=2|38=10|44=8|$terms"
exchange_messages D 5 "11=done|55=DONE|54=1|38=1|44=1|$terms"
exchange_messages F 6 '11=undo|41=done|55=DONE|54=1|60=20270101-00:00:00'

# These two requests execute after the gateway's end, so it has neither their results nor their fills.
kestrel order sell TAKE 2 --price 3 --client 1
kestrel order buy MOVE 1 --price 6 --client 1
stop_replicas 4 5 6
send_message D 7 "11=take|55=TAKE|54=1|38=5|44=3|59=3|$terms"
send_message G 8 "11=move3|41=move2|55=MOVE|54=2|38=12|44=6|$terms"
exchange_messages H 9 '11=move3|54=2'
sleep 3
kill_gateway
start_replicas 4 5 6
kestrel book MOVE --client 1 | grep ' 6.0000  *11 '
kestrel order buy REST 1 --price 7 --client 1
stop_replicas 0 1 2 3 4 5 6

# These two never reach the cluster.
start_gateway
log_on ALPHA 10
send_message D 11 "11=late|55=LATE|54=1|38=6|44=2|$terms"
send_message G 12 "11=late2|41=late|55=LATE|54=1|38=7|44=2|$terms"
exchange_messages H 13 '11=late2|54=1'
kill_gateway

write_archive gateway
