#!/usr/bin/env bash
# Release 0.2.0 has moved an identical row, reverted that move, and moved the row again. A late clone that has moved the first
# copy too keeps every row.
SEEDS=23 IGNORE_ORDINALS=1 exec bash "$(dirname "$0")/released_histories_merge_alike.sh"
