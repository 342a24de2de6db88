#!/usr/bin/env bash
# Each of two counters of a row loses only the increments that violate its own CHECK constraint.
. "$(dirname "$0")/../common.sh"
credit_cost=90 expected="0,0"
[ -z "${CONTROL:-}" ] || credit_cost=0 expected="0,60"
create_database "CREATE TABLE quotas (id INTEGER PRIMARY KEY, seats INTEGER MERGE SUM CHECK (seats >= 0), credits INTEGER MERGE SUM CHECK (credits >= 0))" \
  "INSERT INTO quotas VALUES (1, 100, 100)" a b
for _ in 1 2 3 4; do commit_sql b "UPDATE quotas SET seats = seats - 10"; commit_sql b "UPDATE quotas SET credits = credits - 10"; done
push_sql a "UPDATE quotas SET seats = seats - 70, credits = credits - $credit_cost"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT seats, credits FROM quotas")" "ok: $expected"
