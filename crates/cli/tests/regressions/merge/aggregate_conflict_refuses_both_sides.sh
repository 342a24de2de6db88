#!/usr/bin/env bash
# `sync --on-conflict` resolves a `migration` conflict on an aggregate row with one of the two sides.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE costs (id TEXT PRIMARY KEY, amount INTEGER)" "INSERT INTO costs VALUES ('1', 60)" a b c
publish_migration a "CREATE TABLE budget (id TEXT PRIMARY KEY, total INTEGER CHECK (total <= 100));
  INSERT INTO budget SELECT 'all', sum(amount) FROM costs"
commit_sql b "INSERT INTO costs VALUES ('2', 30)"
commit_sql c "INSERT INTO costs VALUES ('3', 30)"
[ "$(deliver_commits c)" = ok ] || fail_setup "the first late commit was not delivered"
run_command b migrate
[ -z "${CONTROL:-}" ] || { try_command b sync; try_command b resolve --theirs; }
outcome=$(get_outcome b sync --on-conflict theirs)
[ "$outcome" = ok ] || outcome=$(get_outcome b sync --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT total FROM budget")" "ok: 90"
