# A short manual

## The problem

At commit 96a49a3e, `docs/` had 61,600 words. Each bug fix had added a sentence about its special case, so
`migrations.md` had 5,700 words, and `late-commits.md` was mostly a list of conditions. The pages for
contributors stood among those for users. A review proposed 20,000 words for users and 9,000 for internals.

## The options

| Option | Result |
|---|---|
| Keep every fact on its page, in denser sentences | Not tried. The pages were already hard to read for that reason |
| Delete the special cases | Some are steps that a user needs after a restore, and regression scripts test others |
| Move all special cases to `docs/internals` | They were about 15,000 words, which would only have moved the problem |
| Sort them by who needs them | Chosen |

## The decision

A fact has one of these places:

| The fact | Its place |
|---|---|
| A task, a rule or a limit | The user's page |
| An option of a command | `--help` |
| What a user does in a rare situation | `docs/internals/special-cases.md` |
| A detailed promise | `docs/internals/promise-tests.md`, where a test checks that its tests exist |
| What a test tool does | The module comment of that test, or `crates/fleet/README.md` |
| The exact conditions of a rule, and tuning constants | The section "The exact rules" of its decision in this journal |

The manual does not list the expressions that SQL refuses, because each error says what to write instead. It
does list every known result that silently differs from PostgreSQL's. No tested example was removed.

## What was missed

The 15 pages for users went from 36,400 words to about 16,600, with one new page for the data of earlier
releases. The internals went only from 19,900 to about 17,900, because they gained the special cases and the
table of promises, and because the specifications of the formats and the protocol alone have 11,000 words.
