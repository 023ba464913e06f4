#!/usr/bin/env bash
# Applies each patch in mutants/, or each one given, to a copy of the sources, and expects the test that it names to
# fail. A patch's line "Test: ARGUMENTS" holds the arguments of `cargo test`.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
work_directory=$root/target/mutants
# The named tests are short, so the builds decide the duration.
export RUST_BACKTRACE=0 CARGO_PROFILE_DEV_OPT_LEVEL=0

(($# > 0)) || set -- mutants/*.patch
mapfile -t mutants < <(realpath "$@")
# A rebuild keeps about six cores busy, and each worker needs 2 GB of disk.
worker_count=$((($(nproc) + 7) / 8))
worker_count=$((worker_count < 4 ? worker_count : 4))

# Runs `cargo test` for mutant $1, with the further arguments.
run_test() {
  local arguments
  read -ra arguments < <(sed -n 's/^Test: //p' "$1")
  cargo test --locked "${arguments[@]}" "${@:2}"
}

check_mutant() {
  local name failed_count
  name=$(basename "$1" .patch)
  patch --quiet --strip=1 --no-backup-if-mismatch <"$1"
  run_test "$1" --quiet --no-run 2>../build.log || { cat ../build.log; return 1; }
  run_test "$1" >../test.log 2>&1 || true
  patch --quiet --strip=1 --no-backup-if-mismatch --reverse <"$1"

  failed_count=$(grep -c '^test .* \.\.\. FAILED$' ../test.log || true)
  echo "$name: $failed_count tests fail"
  ((failed_count > 0)) || echo "$name" >>"$work_directory/survivors"
}

run_worker() {
  local index copy=$work_directory/$1/source
  export CARGO_TARGET_DIR=$work_directory/$1/target
  rm -rf "$copy"
  mkdir -p "$copy"
  cp -r Cargo.toml Cargo.lock crates "$copy"
  cd "$copy"
  for ((index = $1; index < ${#mutants[@]}; index += worker_count)); do
    check_mutant "${mutants[index]}"
  done
}

mkdir -p "$work_directory"
: >"$work_directory/survivors"
workers=()
for ((worker = 0; worker < worker_count && worker < ${#mutants[@]}; worker++)); do
  run_worker "$worker" &
  workers+=($!)
done

status=0
for process_id in "${workers[@]}"; do
  wait "$process_id" || status=1
done
if [[ -s $work_directory/survivors ]]; then
  echo "not caught: $(paste -sd ' ' "$work_directory/survivors")" >&2
  status=1
fi
exit "$status"
