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
worker_count=$((worker_count < ${#mutants[@]} ? worker_count : ${#mutants[@]}))

# Runs `cargo test` for mutant $1, with the further arguments.
run_test() {
  local arguments
  read -ra arguments < <(sed -n 's/^Test: //p' "$1")
  cargo test --locked "${arguments[@]}" "${@:2}"
}

check_mutant() {
  local name failed_count start_time=$SECONDS
  name=$(basename "$1" .patch)
  patch --quiet --strip=1 --no-backup-if-mismatch <"$1"
  run_test "$1" --quiet --no-run 2>../build.log || { cat ../build.log; return 1; }
  run_test "$1" >../test.log 2>&1 || true
  patch --quiet --strip=1 --no-backup-if-mismatch --reverse <"$1"

  failed_count=$(grep -c '^test .* \.\.\. FAILED$' ../test.log || true)
  echo "$name: $failed_count tests fail, $((SECONDS - start_time)) s"
  ((failed_count > 0)) || echo "$name" >>"$work_directory/survivors"
}

# Builds the dependencies and the unchanged sources once, as the directory of worker 0, and copies that for the others.
prepare_workers() {
  local worker source=$work_directory/0/source
  rm -rf "$work_directory"
  mkdir -p "$source"
  git ls-files -z --cached --others --exclude-standard Cargo.toml Cargo.lock crates python |
    xargs -0 cp --parents --target-directory "$source"
  (cd "$source" && CARGO_TARGET_DIR=../target cargo test --locked --quiet --no-run --test simulator --test server)
  for ((worker = 1; worker < worker_count; worker++)); do
    cp --archive "$work_directory/0" "$work_directory/$worker"
  done
}

run_worker() {
  local index
  export CARGO_TARGET_DIR=../target
  cd "$work_directory/$1/source"
  for ((index = $1; index < ${#mutants[@]}; index += worker_count)); do
    check_mutant "${mutants[index]}"
  done
}

prepare_workers
: >"$work_directory/survivors"
workers=()
for ((worker = 0; worker < worker_count; worker++)); do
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
((status != 0)) || rm -rf "$work_directory"
exit "$status"
