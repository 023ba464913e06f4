#!/usr/bin/env bash
# Checks that a release binary uses AVX-512 from `.cargo/rustc` only in the signature verification.
#
# A crate can reuse another crate's instance of a generic function of the standard library. So the instances from the
# two crates that are compiled for AVX-512 must hold no vector instruction, unless they name one of those crates' types.
# Usage: scripts/check-portability.sh BINARY
set -euo pipefail
binary=$1
crates='ed25519_simd|kestrel_ifma'
[[ $(uname --machine) == x86_64 ]] || exit 0

symbols=$(nm --format=just-symbols --defined-only "$binary" | grep --extended-regexp "^_R.*($crates)")
for symbol in $symbols; do
  name=$(c++filt --format=rust "$symbol")
  [[ $name =~ $crates ]] && continue
  code=$(objdump --disassemble="$symbol" --no-show-raw-insn "$binary")
  if grep --quiet --perl-regexp '\t[vk][a-z]' <<<"$code"; then
    echo "$name holds vector instructions, and other crates can call it" >&2
    exit 1
  fi
done
