#!/usr/bin/env bash
# Checks the format and the lints of every language in the repository. .ci/run installs the tools.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp --directory)
trap 'rm -rf "$scratch"' EXIT

if git grep -I --line-number --extended-regexp '^(<{7}|>{7}|[|]{7})( |$)|^={7}$'; then
  echo 'error: the lines above are merge conflict markers' >&2
  exit 1
fi

cargo fmt --all --check
cargo fmt --manifest-path fuzz/Cargo.toml --check
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
git ls-files -z '*.cpp' | xargs -0 g++ -std=c++14 -fsyntax-only -Wall -Wextra -Werror -Wno-deprecated
git ls-files -z '*.yml' | xargs -0 yamllint --strict --config-file .ci/yamllint.yml
promtool check rules deploy/alerts.yml

# systemd-analyze requires the program to exist. Without --recursive-errors, it does not fail on an unknown directive.
for unit in deploy/*.service; do
  sed 's#/usr/local/bin/kestrel#/bin/true#' "$unit" >"$scratch/${unit#deploy/}"
  systemd-analyze verify --recursive-errors=no "$scratch/${unit#deploy/}"
done

cargo clippy --locked --workspace --all-targets -- -D warnings
RUSTDOCFLAGS='--deny warnings' cargo doc --locked --workspace --no-deps
# With the workspace's versions and target directory, only libfuzzer-sys is new.
cp Cargo.lock fuzz/
cargo clippy --manifest-path fuzz/Cargo.toml --target-dir "${CARGO_TARGET_DIR:-target}" -- -D warnings
