#!/usr/bin/env bash
# Two clones each take the next ID for a different job, with an upsert on another UNIQUE column that sets only a column with a merge rule.
# The two jobs conflict or both stay.
# CONTROL=1 leaves out the upsert clause.
. "$(dirname "$0")/../common.sh"
upsert="ON CONFLICT (slug) DO UPDATE SET request_count = request_count + 1"
[ -z "${CONTROL:-}" ] || upsert=
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, title TEXT MERGE LATEST, request_count INTEGER DEFAULT 1 MERGE SUM)" \
  "INSERT INTO jobs (id, title) VALUES (1, 'lint')" a b
push_sql a "INSERT INTO jobs (id, title) SELECT max(id) + 1, 'build' FROM jobs WHERE true $upsert"
commit_sql b "INSERT INTO jobs (id, title) SELECT max(id) + 1, 'deploy' FROM jobs WHERE true $upsert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM jobs")" "conflict: lint;build" "ok: lint;build;deploy"
