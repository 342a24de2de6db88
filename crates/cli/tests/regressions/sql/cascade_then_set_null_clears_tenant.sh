#!/usr/bin/env bash
# A child that ON UPDATE CASCADE has moved to its tenant's new key keeps that key, although another foreign key on the column has ON UPDATE SET NULL.
. "$(dirname "$0")/../common.sh"
action="SET NULL"
[ -z "${CONTROL:-}" ] || action="NO ACTION"
create_local_database "CREATE TABLE tenants (id INTEGER PRIMARY KEY);
  CREATE TABLE users (tenant INTEGER REFERENCES tenants ON UPDATE CASCADE, id INTEGER, PRIMARY KEY (tenant, id));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, tenant INTEGER REFERENCES tenants ON UPDATE CASCADE, owner INTEGER,
    FOREIGN KEY (tenant, owner) REFERENCES users (tenant, id) ON UPDATE $action)" \
  "INSERT INTO tenants VALUES (1); INSERT INTO users VALUES (1, 7); INSERT INTO issues VALUES (5, 1, 7)"
# SQLite and f550863 give "10,7".
assert_one_of "$(get_outcome a sql "UPDATE tenants SET id = 10"): $(query_rows a "SELECT tenant, owner FROM issues")" \
  "ok: 10,7" "ok: 10,"
