#!/usr/bin/env bash
# A push that a token's --author restriction refuses changes nothing on the remote.
# CONTROL=1 pushes to main, which exists.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
token=$("$binary" token create --url "$cluster_url" --role write --author ada --json | jq -r .token)
[ -n "${CONTROL:-}" ] || run_command a switch -c feature
commit_sql a "INSERT INTO issues VALUES (2)"
outcome=$(ANABRANCH_TOKEN=$token get_outcome a push)
assert_one_of "$outcome: $("$binary" -C a remote status --json | jq -r '[.databases[].branches[].name] | join(";")')" "unauthorized: main"

run_command a remote add other "$cluster_url/other"
outcome=$(ANABRANCH_TOKEN=$token get_outcome a push other)
assert_one_of "$outcome: $(get_outcome . clone "$cluster_url/other" b)" "unauthorized: not_found"
