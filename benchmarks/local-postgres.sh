# Sourced by the comparisons with PostgreSQL, from the repository's root. The servers listen on three ports from
# POSTGRES_PORT (5440), and are removed when the script exits. As root, they run as the user postgres.
port=${POSTGRES_PORT:-5440}
servers=(/usr/lib/postgresql/*/bin)
PATH=$PATH:${servers[-1]}
directory=$(mktemp -d)

run_unprivileged() {
  if [ "$(id -u)" -eq 0 ]; then (cd "$directory" && runuser -u postgres -- env PATH="$PATH" "$@"); else "$@"; fi
}

remove_servers() {
  for data in "$directory"/server-*; do
    if [ -d "$data" ]; then run_unprivileged pg_ctl stop --silent --mode immediate --pgdata "$data"; fi
  done
  rm -rf "$directory"
}
trap remove_servers EXIT

# start_postgres [REPLICATION_PORT]: starts a primary, and two standbys that reach it through that port.
start_postgres() {
  cp benchmarks/start-postgres "$directory"
  if [ "$(id -u)" -eq 0 ]; then chown postgres "$directory"; fi
  run_unprivileged "$directory/start-postgres" primary "$directory/server-0" "127.0.0.1:$port" >/dev/null 2>&1
  for index in 1 2; do
    run_unprivileged "$directory/start-postgres" standby "$directory/server-$index" \
      "127.0.0.1:$((port + index))" "127.0.0.1:${1:-$port}" >/dev/null
  done
  until [ "$(psql "postgresql://postgres@127.0.0.1:$port" --no-psqlrc -Atc \
    "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")" = 2 ]; do sleep 0.2; done
}
