#!/usr/bin/env bash
# A clone whose version was retired, and whose store is lost, follows the hints to the current version. It keeps its local tables,
# and its undeliverable commit stays on a branch. Uncommitted changes are refused until the user discards them.
# CONTROL=1 keeps the store.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)" \
  "INSERT INTO t VALUES (1, 'old')" publisher
clones=(clean committed dirty)
for clone in "${clones[@]}"; do
  run_command . clone "$cluster_url/publisher" $clone --store $clone.store
  run_command $clone sql "INSERT INTO notes VALUES (7)"
done
commit_sql committed "INSERT INTO t VALUES (2, 'unpushed')"
run_command dirty sql "UPDATE t SET v = 'uncommitted'"
push_sql publisher "INSERT INTO t VALUES (3, 'missed')"
publish_migration publisher "UPDATE t SET v = upper(v)"
publish_migration publisher "ALTER TABLE notes ADD COLUMN body TEXT DEFAULT 'new'"
run_command publisher remote retire-version 1 --force
push_sql publisher "INSERT INTO t VALUES (4, 'later')"
[ -n "${CONTROL:-}" ] || rm -r ./*.store

for clone in "${clones[@]}"; do try_command $clone verify --repair; done
[ -n "${CONTROL:-}" ] || assert_one_of "$(get_outcome dirty migrate)" missing
run_command dirty reset --hard --json
id=10
for clone in "${clones[@]}"; do
  assert_one_of "$(get_outcome $clone migrate)" ok
  [ $clone != committed ] || assert_one_of "$(get_outcome $clone sync)" schema_version
  push_sql $clone "INSERT INTO t VALUES ($((++id)), '$clone'); INSERT INTO notes (id) VALUES (8)"
done
assert_one_of "$("$binary" -C committed show retired-version-1 | grep -o unpushed | sort -u)" unpushed
run_command committed branch -D retired-version-1
for clone in "${clones[@]}"; do
  sync_clones $clone
  assert_one_of "$(query_rows $clone "SELECT v FROM t") $(query_rows $clone "SELECT * FROM notes") $(get_outcome $clone verify) $(get_outcome $clone gc)" \
    "OLD;MISSED;later;clean;committed;dirty 7,new;8,new ok ok"
done
