# A reset connection of `serve` made an agent skip a lost write

## Who found it

[The test of the fixes of cursors, copies and claims](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md), by a model.

## How it showed

An agent read the result of one script, and a proxy reset the connection instead of forwarding the next. The next sync reported the first result again. That result had shown no ID, so the agent took it
for the second and did not repeat its write. While such a result waited for the clone's lock, each new connection of the user also waited up to 30 s.

## Cause

[The attempt to report unread results](../../decisions/unread-results.md) took a reset for evidence that the client had not read its result.

## Fix

The attempt is reverted, since its bug is no better than the one that it fixed. No release had it.

## Attempts that failed

Two repairs were rejected on paper. A shorter window only makes the wrong report rarer. An ID in a notice of each result helps only an agent that is rewritten to compare it.

## Cost

[An unread result is lost again](../open/unread-result-of-serve.md). The Rust test of the reverted behavior is removed with it.

## Tests

`clone/reset_by_proxy_reports_read_result_for_lost_write` and `clone/reset_connection_of_serve_blocks_new_connections`.
