#!/usr/bin/env bash
# A UTF-16 file without a byte order mark, as iconv writes it, is refused or decoded.
. "$(dirname "$0")/../common.sh"
require_programs iconv
encoding=UTF-16BE
[ "${CONTROL:-0}" != 1 ] || encoding=UTF-8
create_local_database "CREATE TABLE users (login TEXT PRIMARY KEY, team TEXT)" ""
printf 'login,team\nada,core\nbob,docs\n' | iconv -t "$encoding" >users.csv
assert_one_of "$(get_outcome a import users users.csv): $(query_rows a "SELECT hex(login) FROM users")" "ok: 616461;626F62" "refused: "
