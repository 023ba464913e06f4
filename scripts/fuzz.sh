#!/usr/bin/env bash
# Runs each fuzz target, or each one given, in parallel. A failing input is kept in fuzz/artifacts/.
# Usage: scripts/fuzz.sh [SECONDS [TARGET...]]    (default: 60 seconds; needs cargo-fuzz)
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-60}
targets=("${@:2}")
# Without a sanitizer, the stable compiler suffices.
options=(--sanitizer none --debug-assertions --codegen-units 16)
# By default the inputs grow so slowly that a short run of a slow target tries only single bytes.
fuzzer_options=(-max_total_time="$seconds" -timeout=20 -len_control=0 -max_len=256)

cp Cargo.lock fuzz/
((${#targets[@]} > 0)) || mapfile -t targets < <(cargo fuzz list)
cargo fuzz build "${options[@]}"

mkdir --parents fuzz/artifacts
process_ids=()
for target in "${targets[@]}"; do
  cargo fuzz run "${options[@]}" "$target" -- "${fuzzer_options[@]}" &>"fuzz/artifacts/$target.log" &
  process_ids+=($!)
done

status=0
for index in "${!targets[@]}"; do
  log=fuzz/artifacts/${targets[index]}.log
  if wait "${process_ids[index]}"; then
    echo "${targets[index]}: $(tail --lines 1 "$log")"
  else
    echo "${targets[index]}: failed; see $log" >&2
    status=1
  fi
done
exit "$status"
