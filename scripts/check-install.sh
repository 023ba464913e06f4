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
# Both builds have the same flags, so the second reuses the dependencies of the first.
export CARGO_TARGET_DIR=$builds
cargo install --locked --git "file://$repository" --root "$scratch/cargo" kestrel
archive=$("$repository/scripts/build-release.sh" "$scratch")

cargo/bin/kestrel demo

sha256sum --check "$archive.sha256"
tar --extract --file "$archive"
"${archive%.tar.gz}/bin/kestrel" demo
