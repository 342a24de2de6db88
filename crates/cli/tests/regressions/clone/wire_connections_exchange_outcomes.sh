#!/usr/bin/env bash
# Agents whose connections share one `serve` each learn exactly their own outcomes, in a seeded schedule of faults.
# CONTROL=1 loses no reply.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE counters (name TEXT PRIMARY KEY, n INTEGER, note INTEGER)" \
  "INSERT INTO counters VALUES ('ada', 0, 0), ('bob', 0, 0), ('eve', 0, 0)" b
python3 "$script_directory/../support/lost_reply_proxy.py" $((base_port + 7)) $((base_port + 1)) drops_replies &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/b" a
ANABRANCH_RETRY_TIMEOUT=0s start_serve a
"${PYTHON:-python3}" "$script_directory/../support/shared_clone_agents.py" wire "${SEED:-1}" "$binary"
