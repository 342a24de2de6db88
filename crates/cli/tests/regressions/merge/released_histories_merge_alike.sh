#!/usr/bin/env bash
# Release 0.2.0 writes random histories with resolutions, reverts, separations and late commits. Both programs then read
# each one, deliver its pending work, merge its branch, restore its backup and recover from that. They get equal root hashes, or
# one of them stops with a conflict. SEEDS lists the histories. With IGNORE_ORDINALS=1, the merges may give identical rows other keys.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../96a49a3/anabranch")
seeds=${SEEDS:-1 2 3 4 17}
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
schema="CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER DEFAULT 0 MERGE SUM);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE, body TEXT);
  CREATE TABLE events (id UUID, kind INTEGER, CONTENT KEY id ON DUPLICATE KEEP)"
rows="$(render_series 8) INSERT INTO issues (id) SELECT i FROM series; INSERT INTO comments SELECT id, id, NULL FROM issues"
migrations=("ALTER TABLE issues ADD COLUMN owner TEXT" "UPDATE comments SET id = id + 1000")

# run_quietly CLONE ARGUMENT...: a random command may fail.
run_quietly() { "$binary" -C "$@" &>/dev/null; }

# generate_statement STEP: sets $sql. A subshell would not advance $RANDOM.
generate_statement() {
  local id=$((RANDOM % 9 + 1)) other=$((RANDOM % 12 + 1))
  case $((RANDOM % 12)) in
    0 | 1) sql="UPDATE issues SET title = $1 WHERE id = $id" ;;
    2 | 3) sql="UPDATE issues SET views = views + $1 WHERE id = $id" ;;
    4) sql="DELETE FROM issues WHERE id = $id" ;;
    5) sql="INSERT INTO issues (id, title) VALUES ($other, $1)" ;;
    6) sql="UPDATE issues SET id = $other WHERE id = $id" ;;
    7 | 8) sql="INSERT INTO comments VALUES (10 + $1, $id, NULL)" ;;
    9) sql="UPDATE comments SET body = $1 WHERE issue = $id" ;;
    *) sql="INSERT INTO events (kind) VALUES ($id % 2)" ;;
  esac
}

# generate_history SEED SUFFIX: `topic` stays on a branch, and `late` at version 1.
generate_history() {
  local step clone seed=$1 clones=("a$2" "b$2" "c$2") sides=(ours theirs)
  shift
  create_database "$schema" "$rows" "${clones[@]}" "topic$1" "late$1"
  RANDOM=$seed
  run_command "topic$1" switch -c topic
  for step in {1..40}; do
    clone=${clones[RANDOM % 3]}
    generate_statement "$step"
    case $step in
      3 | 4) run_quietly "topic$1" sql "$sql" --commit edit ;;
      5 | 6) run_quietly "late$1" sql "$sql" --commit edit ;;
      15 | 28) run_quietly "a$1" sync --on-conflict theirs; publish_migration "a$1" "${migrations[step / 20]}" ;;
      39) run_quietly "$clone" sql "$sql" ;;
      *) run_quietly "$clone" sql "$sql" --commit edit ;;
    esac
    case $((RANDOM % 8)) in
      0 | 1 | 2) run_quietly "$clone" migrate; run_quietly "$clone" sync --on-conflict "${sides[RANDOM % 2]}" ;;
      3) run_quietly "$clone" migrate; run_quietly "$clone" pull --on-conflict "${sides[RANDOM % 2]}" ;;
      4) run_quietly "$clone" revert HEAD ;;
    esac
    run_quietly "$clone" merge --abort
  done
  run_command . backup "$cluster_url/a$1" "backup$1"
}

get_root_hash() { "$binary" -C "$1" verify --json | jq -r .root_hash; }

# get_merged_hash CLONE: prints the root hash, or with IGNORE_ORDINALS a checksum of the rows without the keys of the events.
get_merged_hash() {
  [ -n "${IGNORE_ORDINALS:-}" ] || { get_root_hash "$1"; return; }
  query_rows "$1" "SELECT * FROM issues; SELECT * FROM comments; SELECT kind FROM events ORDER BY kind" | cksum | tr ' ' -
}

# record_step NAME CLONE ARGUMENT...: prints NAME with the outcome and the hash of the merged rows.
record_step() { echo "$1 $(get_outcome "${@:2}" 2>>steps.log) $(get_merged_hash "$2")"; }

read_history() {
  local clone distance
  for clone in {a,b,c,topic,late}$1; do
    echo "read-${clone%"$1"} ok $(get_root_hash "$clone")"
    for distance in 0 1 2 3; do
      echo "as-of-${clone%"$1"}-$distance ok $("$binary" -C "$clone" sql --as-of "HEAD~$distance" --format csv \
        "SELECT * FROM issues; SELECT * FROM comments; SELECT * FROM events" 2>/dev/null | cksum | tr ' ' -)"
    done
  done
}

continue_history() {
  local clone
  run_command . restore "backup$1" "$cluster_url/restored$1"
  run_command . clone "$cluster_url/restored$1" "restored$1"
  echo "restore ok $(get_root_hash "restored$1")"
  # The branch merge changes no remote rows, so a conflict in it leaves the later steps comparable.
  run_command "topic$1" switch main
  run_command "topic$1" migrate
  record_step pull "topic$1" pull
  record_step merge "topic$1" merge topic
  for clone in {a,b,c,late}$1; do
    run_quietly "$clone" commit -m edit
    run_command "$clone" migrate
    record_step "sync-${clone%"$1"}" "$clone" sync
  done
  # The backup lacks those commits, and the last clone has pulled all of them.
  run_command "late$1" remote delete-database --id "$("$binary" -C "late$1" remote status --json | jq -r --arg name "a$1" '.databases[] | select(.name == $name).id')"
  run_command . restore "backup$1" "$cluster_url/a$1"
  run_quietly "late$1" merge --abort
  record_step recover "late$1" push --recover
}

# A node refuses an older copy of its disk, so each history is written twice. Its rows depend only on its seed.
binary=$released_binary
for seed in $seeds; do
  generate_history "$seed" "${seed}_old"
  generate_history "$seed" "${seed}_new"
  { read_history "${seed}_new"; continue_history "${seed}_old"; } >"steps-$seed"
done
stop_nodes TERM 1
binary=$current_binary
start_cluster
for seed in $seeds; do { read_history "${seed}_new"; continue_history "${seed}_new"; } >>"steps-$seed"; done

differences=
for seed in $seeds; do
  # Once only one program has delivered a clone's commits, the remotes differ.
  differences+=$(awk -v seed="$seed" -v count=$(($(wc -l <"steps-$seed") / 2)) '
    NR <= count { outcome[$1] = $2; root[$1] = $3; next }
    $2 != "ok" && $2 != "conflict" || $2 == "ok" && outcome[$1] == "ok" && $3 != root[$1] { printf "%s:%s ", seed, $1; exit }
    /^(sync|merge|recover)/ { print seed, $1, outcome[$1], $2 > "/dev/stderr" }
    $2 != outcome[$1] && $1 != "merge" { exit }' "steps-$seed")
done
assert_one_of "$differences" ""
