#!/usr/bin/env bash
# As second_restore_during_collection_loses_rows.sh, with a newer backup that has no `collection-tag`, like one from before the first collection.
OMITS_TAG=1 exec bash "$(dirname "$0")/second_restore_during_collection_loses_rows.sh"
