#!/usr/bin/env bash
# An exchange of keys by the build f550863 conflicts with a concurrent update or child, whether it is listed or a bulk write, pushed, committed
# or uncommitted, and also if release 0.2.0 has stored the node's write index. Either side can win. An exchange of cells still merges.
released_directory=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/..")
. "$(dirname "$0")/../common.sh"
require_idle_machine
current_binary=$binary binary=$released_directory/f550863/anabranch second_binary=$released_directory/96a49a3/anabranch
[ -x "$binary" ] && [ -x "$second_binary" ] || { echo "requires f550863 and 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
initialize_cluster 1
# This replaces the wait of two minutes for a checkpoint.
set_node_limit checkpoint_entry_count 1
start_cluster

# The database NAME has the clones NAME, which exchanges the keys, NAME_update and NAME_child.
names=(pushed_2 pushed_12000 committed_2 committed_12000 uncommitted_2 uncommitted_12000)
for name in "${names[@]}" cells_2; do
  row_count=${name#*_}
  create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users)" \
    "$(render_series "$row_count") INSERT INTO users (id, name) SELECT i, 'user ' || i FROM series" "$name" "$name"_{update,child}
  exchange="UPDATE users SET id = $row_count + 1 - id"
  case $name in
    pushed_*) push_sql "$name" "$exchange" ;;
    committed_*) commit_sql "$name" "$exchange" ;;
    uncommitted_*) run_command "$name" sql "$exchange" ;;
    cells_*) commit_sql "$name" "UPDATE users SET name = 'user ' || (3 - id)" ;;
  esac
  commit_sql "${name}_update" "UPDATE users SET is_admin = 1 WHERE name = 'user 1'"
  commit_sql "${name}_child" "INSERT INTO grants VALUES (1, 1)"
done
sleep 2
stop_nodes TERM 1
binary=$second_binary
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" checkpoint
sleep 2
stop_nodes TERM 1

binary=$current_binary
start_cluster
query="SELECT id, name FROM users WHERE is_admin UNION ALL SELECT user, name FROM grants JOIN users ON user = users.id
  UNION ALL SELECT count(DISTINCT name), sum(name = 'user ' || id) FROM users"
for name in "${names[@]}"; do
  row_count=${name#*_}
  if [[ $name = pushed_* ]]; then
    for clone in "$name"_{update,child}; do
      assert_one_of "$(get_outcome "$clone" sync): $(query_remote "$query" "$cluster_url/$name")" "conflict: $row_count,0"
    done
    run_command "${name}_update" resolve --ours
    sync_clones "${name}_update"
    expected="1,user 1;$row_count,$row_count"
  else
    sync_clones "${name}_update"
    [[ $name = committed_* ]] || run_command "$name" commit -m exchange
    assert_one_of "$(get_outcome "$name" sync): $(query_remote "$query" "$cluster_url/$name")" "conflict: 1,user 1;$row_count,$row_count"
    run_command "$name" resolve --ours
    sync_clones "$name"
    assert_one_of "$(get_outcome "${name}_child" sync)" conflict
    expected="$row_count,0"
  fi
  assert_one_of "$(query_remote "$query" "$cluster_url/$name")" "$expected"
done
sync_clones cells_2_update cells_2
assert_one_of "$(query_rows cells_2 "$query")" "1,user 2;2,0"
