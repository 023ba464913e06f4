#!/usr/bin/env bash
# Installs the Python client as a user does, and runs python/benchmarks/bench.py on a new local cluster of seven replicas.
#
# Usage: scripts/bench-python.sh [--seconds 5] [--rate 50000]
#   KESTREL_BASE_PORT   the first of seven free ports
set -euo pipefail
cd "$(dirname "$0")/.."
programs=target/release
cargo build --quiet --release --locked --bins --example latency

directory=$(mktemp -d target/bench-python.XXXXXX)
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$directory"' EXIT
python3 -m venv "$directory/venv"
"$directory/venv/bin/pip" install --quiet --disable-pip-version-check ./python

export KESTREL_DIR=$directory/cluster
"$programs/kestrel" cluster init --base-port "${KESTREL_BASE_PORT:-7400}" >/dev/null
"$programs/kestrel" cluster up >"$directory/cluster.log" 2>&1 &
"$programs/kestrel" status --all --wait 60 >/dev/null
"$directory/venv/bin/python" python/benchmarks/bench.py "$KESTREL_DIR" "$programs/examples/latency" "$@"
