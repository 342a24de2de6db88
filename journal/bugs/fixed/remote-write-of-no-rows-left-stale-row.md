# A remote write of no rows left its connection with stale rows

## Who found it

The independent check of clients, by a model.

## How it showed

With `commit_mode = remote`, a row was absent after a successful `INSERT ... DO NOTHING`, and present after a successful `DELETE`.

## Cause

The clone pulled only after a script that had changed rows.

## Fix

In that mode it pulls after every statement that succeeds.

## Attempts that failed

Pulling after every script was rejected on paper. An agent that finds its queue empty and then runs `pull --wait` would miss a commit that came with the reply.

## Cost

A poll of an empty queue in that mode applies the entries of its reply. This was not timed.

## Tests

clone/remote_write_of_no_rows_leaves_stale_row.sh.
