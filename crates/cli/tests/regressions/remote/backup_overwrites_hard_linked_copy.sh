#!/usr/bin/env bash
# A backup that was rotated with `cp -al` still restores its own rows after the next backup, or that backup is refused.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "$(render_series 100) INSERT INTO issues SELECT i FROM series" a
run_command . backup "$cluster_url/a" latest
if [ -n "${CONTROL:-}" ]; then cp -a latest monday; else cp -al latest monday; fi
push_sql a "DELETE FROM issues"
try_command . backup "$cluster_url/a" latest
assert_one_of "$(get_outcome . restore monday "$cluster_url/restored"): $(query_remote "SELECT count(*) FROM issues" "$cluster_url/restored")" "ok: 100"
