# Commits and claims went to a remote that the user had not meant

## Who found it

The clone, cluster, merge and leads reports, by models.

## How it showed

- `clone/push_to_second_remote_redirects_sync`: after one `push mirror`, every sync and claim went there.
- `clone/claim_in_doubt_is_settled_by_other_remote`: a second remote decided a claim, so two clones won.
- `clone/push_merges_unrelated_database`: a new remote merged an unrelated database.
- `clone/sync_undoes_set_url` and `stale_leader_hint_blocks_clone`: requests went to an address that the URL no longer listed.

## Cause

The branch's upstream, which only says whose log its progress refers to, was also the default remote. A sync wrote its leader's address back after another process had changed the URL, and that hint was trusted without being in the URL. All logs share the empty start, so any two counted as related.

## Fix

The default is `origin`, or else the first remote that was added. A push to another remote gives the branch its upstream back, so `status` still counts against the default. No other remote can be used while a claim is in doubt.

A sync that finds a new URL ignores the old one's answer and starts again. A saved leader counts only if the URL lists it, and a running process drops an unlisted one that refuses its connection.

Before a branch takes an upstream in a database with another ID, one commit or entry must be in both logs.

## Attempts that failed

None.

## Cost

Clone state format 3. A clone whose URL does not list the leader pays one redirect for each process. The check of another database reads the branch's whole log, which pushing to it does anyway. Not measured.

## Tests

`sync/remotes.rs`, `sync/claims_in_doubt.rs` and `crashes/interleavings.rs`. `history_moves_to_a_second_remote` relied on the changed default, and now names the remote.
