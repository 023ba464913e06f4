#!/usr/bin/env bash
# Checks that the README's known issues name exactly the tests that are expected to fail.
set -euo pipefail
cd "$(dirname "$0")/.."

list_names() {
  grep --only-matching --extended-regexp 'known_issue_[a-z0-9_]+' | sort --unique
}

diff --unified=0 --label README.md --label tests \
  <(list_names <README.md) \
  <(git grep -h --extended-regexp '(fn |def test_)known_issue_' -- '*.rs' '*.py' | list_names)
