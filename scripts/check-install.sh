#!/usr/bin/env bash
# Installs the committed code with `cargo install --git` and from a release archive, and runs `kestrel demo` from
# each outside the checkout.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
scratch=$(mktemp --directory)
builds=$repository/target/install
# Cargo would take the crates that it built from an earlier commit's checkout for current ones.
rm -rf "$builds"
trap 'rm -rf "$scratch" "$builds"' EXIT
cd "$scratch"
# Only a build inside the checkout reads .cargo/config.toml, so the two builds share nothing, and run side by side.
CARGO_TARGET_DIR=$builds/git cargo install --locked --git "file://$repository" --root "$scratch/cargo" kestrel &
install_process_id=$!
status=0
archive=$(CARGO_TARGET_DIR=$builds/archive "$repository/scripts/build-release.sh" "$scratch") || status=$?
wait "$install_process_id"
((status == 0)) || exit "$status"

cargo/bin/kestrel demo

sha256sum --check "$archive.sha256"
tar --extract --file "$archive"
"${archive%.tar.gz}/bin/kestrel" demo
"$repository/scripts/check-portability.sh" "${archive%.tar.gz}/bin/kestrel"
