#!/usr/bin/env bash
# Installs the committed code with `cargo install --git` and from a release archive, and runs `kestrel demo` from
# each outside the checkout.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
scratch=$(mktemp --directory)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
# The two builds share their compiled dependencies.
export CARGO_TARGET_DIR=$repository/target/install
# Cargo would take the crates that it built from an earlier commit's checkout for current ones.
cargo clean --release --workspace --manifest-path "$repository/Cargo.toml"

cargo install --locked --git "file://$repository" --root "$scratch/cargo" kestrel
cargo/bin/kestrel demo

archive=$("$repository/scripts/build-release.sh" "$scratch")
sha256sum --check "$archive.sha256"
tar --extract --file "$archive"
"${archive%.tar.gz}/bin/kestrel" demo
"$repository/scripts/check-portability.sh" "${archive%.tar.gz}/bin/kestrel"
