#!/usr/bin/env bash
# A clone reproduces every migration that the remote has published, so it prints no warning that it copied the version.
. "$(dirname "$0")/../common.sh"
# Each row takes more than half of the limit of 100 million instructions.
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, size INTEGER, total INTEGER)" "INSERT INTO jobs VALUES (1, 3500000, NULL)" a b
apply_migration a "UPDATE jobs SET total = (WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < jobs.size) SELECT sum(i) FROM r)"
[ -n "${CONTROL:-}" ] || run_command a push --upgrade --stage
commit_sql b "INSERT INTO jobs VALUES (2, 3500000, NULL)"
try_command b sync
try_command a push --upgrade
assert_one_of "$("$binary" -C b migrate 2>&1 | grep -o 'copied schema version')" ""
