# Sourced in place of common.sh by the scripts that run every earlier release. ANABRANCH_RELEASED_BINARY is d29060c, and the
# other releases are beside its directory.
release_directory=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../..")
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
current_binary=$binary

# for_each_release FUNCTION: runs FUNCTION for all releases at once, each in its own directory and with $released_binary as $binary.
# $release is its commit. It prints their output and exits at the first one that has failed.
for_each_release() {
  local release exit_status=0 releases=(d29060c f550863 96a49a3 7ea545e6)
  local -A process_ids
  for release in "${releases[@]}"; do
    [ -x "$release_directory/$release/anabranch" ] || { echo "requires $release_directory/$release/anabranch"; exit 77; }
  done
  for release in "${releases[@]}"; do
    (
      trap 'exec 2>/dev/null; kill -KILL $(jobs -pr; jobs -ps); wait' EXIT
      released_binary=$release_directory/$release/anabranch binary=$released_binary
      trace_file=$PWD/$release.trace
      mkdir "$release" && cd "$release" && "$1"
    ) &>"$release.log" &
    process_ids[$release]=$!
  done
  for release in "${releases[@]}"; do
    if ((exit_status)); then wait "${process_ids[$release]}"; continue; fi
    wait "${process_ids[$release]}" || exit_status=$?
    printf '== %s\n%s\n' "$release" "$(<"$release.log")"
  done
  ((exit_status == 0)) || exit $exit_status
}

# get_root_hash CLONE: prints the root hash after checking all chunks, indexes and constraints, or the error code.
get_root_hash() { "$binary" -C "$1" verify --json | jq -r '.root_hash // .error.code'; }

# print_root_hashes CLONE...
print_root_hashes() { local clone; for clone; do echo -n "$clone=$(get_root_hash "$clone") "; done; }

pending_clones=(edited conflicted claimant late private)

# Creates the database of clone a at version 2, with version 3 staged, a backup, and $pending_clones. All but the last share a store.
create_pending_work() {
  local clone
  create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, views INTEGER DEFAULT 0 MERGE SUM);
    CREATE TABLE events (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id), kind TEXT, created_at TIMESTAMP);
    CREATE LOCAL TABLE leases (issue_id INTEGER PRIMARY KEY)" \
    "INSERT INTO issues (id, title) VALUES (1, 'One'), (2, 'Two');
    $(render_series 300) INSERT INTO events SELECT i, 1, 'viewed', datetime(1700000000 + i, 'unixepoch') FROM series" a
  run_command . clone "$cluster_url/a" late --store store
  commit_sql late "INSERT INTO events VALUES (301, 2, 'late', '2024-01-01')"
  publish_migration a "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP"
  for clone in edited conflicted claimant; do run_command . clone "$cluster_url/a" $clone --store store; done
  run_command . clone "$cluster_url/a" private
  push_sql a "UPDATE issues SET title = 'Theirs' WHERE id = 2"
  run_command . backup "$cluster_url/a" backup
  apply_migration a "ALTER TABLE issues ADD COLUMN priority INTEGER DEFAULT 2"
  run_command a push --upgrade --stage
  for clone in edited private; do
    commit_sql $clone "UPDATE issues SET views = views + 1 WHERE id = 1"
    run_command $clone sql "UPDATE issues SET views = views + 10 WHERE id = 1; INSERT INTO leases VALUES (1)"
  done
  commit_sql conflicted "UPDATE issues SET title = 'Ours' WHERE id = 2"
  [ "$(get_outcome conflicted sync)" = conflict ] || fail_setup "the sync of the clone conflicted did not stop"
  kill -STOP "${node_process_ids[@]}"
  [ "$(get_outcome claimant sql --commit claim --push --retry-timeout 0 \
    "UPDATE issues SET owner = 'claimant' WHERE id = 1 AND owner IS NULL")" != ok ] || fail_setup "paused nodes accepted a claim"
  kill -CONT "${node_process_ids[@]}"
}

# Finishes the work of create_pending_work, and checks the rows of every clone.
assert_pending_work_finishes() {
  local clone
  assert_one_of "$(get_outcome conflicted resolve --ours) $(get_outcome claimant sync) $(get_outcome a push --upgrade --wait 0s)" "ok ok ok"
  for clone in edited private; do
    assert_one_of "$(get_outcome $clone commit -m edit): $(query_rows $clone "SELECT * FROM leases")" "ok: 1"
  done
  for clone in "${pending_clones[@]}"; do assert_one_of "$clone: $(deliver_commits $clone)" "$clone: ok"; done
  for clone in a "${pending_clones[@]}"; do
    assert_one_of "$(get_outcome $clone sync): $(query_rows $clone "SELECT * FROM issues")" "ok: 1,One,claimant,22,2;2,Ours,,0,2"
    assert_one_of "$(query_rows $clone "SELECT kind, count(*) FROM events GROUP BY kind ORDER BY kind")" "late,1;viewed,300"
    assert_one_of "$(get_root_hash $clone)" "$("$binary" -C a status --json | jq -r .root_hash)"
  done
}

## Kills. A kill point is a system call that changes a file, and the number of that call in its thread, as in `pwrite64:3`.
## A kill before a sync leaves the same files as one before the next write.

write_calls=pwrite64,pwritev,pwritev2,ftruncate,fallocate,rename,renameat,renameat2,linkat,unlink,unlinkat,mkdir

# run_traced KILL_POINT ARGUMENT...: replaces the subshell by $binary, which is killed at KILL_POINT. With `none`, it is traced
# for list_kill_points instead.
run_traced() {
  local options=(--output=/dev/null --trace="${1%:*}" --inject="${1%:*}:signal=KILL:when=${1#*:}")
  [ "$1" != none ] || options=(--output="$trace_file" --trace=$write_calls --signal=none)
  exec strace --daemonize --follow-forks --quiet=all "${options[@]}" "$binary" "${@:2}" >&2
}

list_kill_points() { awk -F '[ (]+' '$2 ~ /^[a-z]/ { print $2 ":" ++counts[$1, $2] }' "$trace_file" | sort --unique --version-sort; }
