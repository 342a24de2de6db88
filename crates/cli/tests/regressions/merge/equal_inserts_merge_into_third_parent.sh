#!/usr/bin/env bash
# Two inserts of one key whose composite references have merge rules do not merge into a reference that neither author meant.
# CONTROL=1 writes the same references with updates.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE releases (major INTEGER, minor INTEGER, PRIMARY KEY (major, minor));
  CREATE TABLE tools (name TEXT PRIMARY KEY, major INTEGER MERGE MAX, minor INTEGER MERGE MAX, FOREIGN KEY (major, minor) REFERENCES releases)" \
  "INSERT INTO releases VALUES (0, 0), (1, 9), (2, 1), (2, 9) ${CONTROL:+; INSERT INTO tools VALUES ('lint', 0, 0)}" a b
upsert="ON CONFLICT DO UPDATE SET major = excluded.major, minor = excluded.minor"
push_sql a "INSERT INTO tools VALUES ('lint', 1, 9) $upsert"
commit_sql b "INSERT INTO tools VALUES ('lint', 2, 1) $upsert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT major, minor FROM tools")" "conflict: 1,9" "ok: 1,9" "ok: 2,1"
