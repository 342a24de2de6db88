#!/usr/bin/env bash
# `init --store` on an existing directory is refused, or keeps the files of its subdirectory `pins`.
# CONTROL=1 gives the subdirectory another name.
. "$(dirname "$0")/../common.sh"
subdirectory=data/pins; [ -z "${CONTROL:-}" ] || subdirectory=data/maps
mkdir -p $subdirectory && echo ada >$subdirectory/notes.txt
! try_command . init a --store data || try_command a gc
assert_one_of "$(cat $subdirectory/notes.txt)" ada
