# `sync --migrate` hid the loss of a claim

A claim was in doubt and had never reached the remote, which was then upgraded. A plain `sync` discards such a claim, and its version error is the only notice of that.
`sync --migrate` tries the sync first, took that error as its cue to migrate, and succeeded. The agent then believed that its claim held.

Migrating first was considered. It costs a request in every sync, an upgrade between the two steps has the same effect, and a claim with local writes blocks `migrate`.

The first sync now reports that it has discarded a claim. The command migrates, and then fails with the lost claim. The same report also carries the commits that the first sync
pushed and pulled, which the result had omitted. The test is `sync_that_migrates_reports_the_outcome_of_a_claim_in_doubt`.
