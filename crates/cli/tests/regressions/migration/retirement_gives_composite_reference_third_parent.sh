#!/usr/bin/env bash
# A late commit and a newer one update different columns of a composite reference. They conflict, also after the older version of
# the rekeyed table is retired, and either author's reference can then be chosen.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE milestones (project TEXT, number INTEGER, PRIMARY KEY (project, number));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project TEXT, milestone INTEGER, slug TEXT, title TEXT,
    FOREIGN KEY (project, milestone) REFERENCES milestones)" \
  "INSERT INTO milestones VALUES ('web', 1), ('web', 2), ('app', 1), ('app', 2);
    INSERT INTO issues VALUES (1, 'web', 1, 'login', 'old'), (2, 'web', 1, 'search', 'old')" a late theirs other
publish_migration a "ALTER TABLE issues REKEY id FROM (slug)"
for clone in a theirs other; do run_command $clone sync --migrate; done
for clone in a theirs; do commit_sql $clone "UPDATE issues SET milestone = 2 WHERE slug = 'login'"; done
commit_sql other "UPDATE issues SET milestone = 2 WHERE slug = 'search'; UPDATE issues SET title = 'new'"
commit_sql late "UPDATE issues SET project = 'app' WHERE id = 1"
run_command late sync --migrate
sync_clones late
[ -n "${CONTROL:-}" ] || run_command late remote retire-version 1

query="SELECT project, milestone, title FROM issues ORDER BY slug"
assert_one_of "$(get_outcome other sync): $(query_remote "$query")" "ok: app,1,new;web,2,new"
assert_one_of "$(get_outcome theirs sync --on-conflict theirs): $(query_remote "$query")" "ok: app,1,new;web,2,new"
assert_one_of "$(get_outcome a sync): $(query_remote "$query")" "conflict: app,1,new;web,2,new"
run_command a resolve --sql "UPDATE issues SET project = 'web', milestone = 2 WHERE slug = 'login'"
assert_one_of "$(get_outcome a sync): $(query_remote "$query")" "ok: web,2,new;web,2,new"
