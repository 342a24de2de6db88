#!/usr/bin/env bash
# `init --store` on an existing directory is refused, or keeps the files that it did not create.
# CONTROL=1 gives the file another name.
. "$(dirname "$0")/../common.sh"
file_name=verified-users
[ -z "${CONTROL:-}" ] || file_name=users
mkdir data && echo ada >data/$file_name
try_command . init a --store data
assert_one_of "$(cat data/$file_name)" ada
