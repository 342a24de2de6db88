#!/usr/bin/env bash
# While the node prepares each push that a script checks with `assert_prepared_push`, the syncs of another database stay fast.
suite_directory=$(realpath "$(dirname "$0")/..")
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
scripts=$(grep -l '^assert_prepared_push ' "$suite_directory"/*/*.sh) || fail_setup "no script calls assert_prepared_push"
for script in $scripts; do
  echo "${script#"$suite_directory/"}"
  TMPDIR=${work_directory%/*} MEASURES_STALL=1 ANABRANCH_BINARY=$binary "$script" || exit
done
