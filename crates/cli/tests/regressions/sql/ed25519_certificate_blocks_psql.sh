#!/usr/bin/env bash
# psql connects with its default settings to a serve that has an Ed25519 certificate, or serve refuses that certificate.
. "$(dirname "$0")/../common.sh"
require_programs openssl psql pg_isready
algorithm=ed25519
[ "${CONTROL:-0}" != 1 ] || algorithm=rsa:2048
openssl req -x509 -nodes -newkey $algorithm -subj /CN=localhost -keyout key.pem -out certificate.pem 2>/dev/null || fail_setup "openssl failed"
run_command . init a
reserve_ports
export PGHOST=127.0.0.1 PGPORT=$((base_port + 8)) PGUSER=user PGPASSWORD=secret ANABRANCH_SQL_PASSWORD=secret
"$binary" -C a serve --listen "$PGHOST:$PGPORT" --tls-certificate certificate.pem --tls-key key.pem &>serve.log &
is_serving_or_refused() { pg_isready --quiet || grep -q '^error' serve.log; }
wait_until 10 is_serving_or_refused || fail_setup "serve does not listen on port $PGPORT after 10 s"
! grep -iE '^error.*(certificate|tls)' serve.log || exit 0
assert_one_of "$(psql -XAt -c "SELECT 1" 2>&1)" 1
