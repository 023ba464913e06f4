#!/usr/bin/env bash
# Installs the Python client and its tools into target/python-venv, and runs ruff, mypy and the tests.
# The arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
programs=$target_directory/python-venv/bin

[[ -x $programs/pip ]] || python3 -m venv "$target_directory/python-venv"
"$programs/pip" install --quiet --disable-pip-version-check --requirement python/requirements-dev.txt
# The profile of `cargo test` reuses its compiled dependencies. KESTREL_PYTHON_PROFILE=python builds what users get.
"$programs/pip" install --quiet --disable-pip-version-check --force-reinstall \
  --config-settings "build-args=--profile ${KESTREL_PYTHON_PROFILE:-dev}" ./python
cargo build --locked --quiet --package kestrel --package kestrel-lab

cd python
adapter=../crates/kestrel-lab/src/chaos/python/adapter.py
"$programs/ruff" format --no-cache --check --config pyproject.toml . "$adapter"
"$programs/ruff" check --no-cache --config pyproject.toml . "$adapter"
"$programs/mypy" --cache-dir "$target_directory/mypy"
# It compares _native.pyi with the compiled module, and writes a cache into its working directory.
(cd "$target_directory" && "$programs/python" -m mypy.stubtest kestrel._native)
KESTREL_BINARY=$target_directory/debug/kestrel "$programs/pytest" -p no:cacheprovider "$@"
