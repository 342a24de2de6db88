# Output that is either complete or visibly not

Three requirements conflict. A result may be larger than memory. With `--json`, stdout must be one object even
if the query fails at its last row. And a reader that stops early (`| head`) must not abort a write.

| Option | Outcome |
|---|---|
| Collect the result, then print it | Memory grows with the result |
| Stream, and add `error` after the rows | A script that reads `rows` takes a prefix for the result. CSV has nowhere to put an error. A slow reader holds the clone's lock |
| Always spool to a temporary file | Correct, but `SELECT * FROM events \| head` scans the whole table first |

The choice combines the last two. `--json`, and any script other than one query, is spooled: in memory up to
256 KiB, then in an unnamed file. The spool also implements "the last result": the next result discards it. A
single query and `export` stream once the buffer is full. If they fail later, the output ends with an
unterminated string, which JSON parsers and strict CSV parsers reject. `sql --json` of 2.5 million rows peaked
at 20 MB of resident memory.

Tables take their column widths from the first 1,000 rows, for the same reason.

Escaping is done where text is written, and styles are passed beside the text. Escaping at each call site was
rejected, because one forgotten column name or error message would defeat it. JSON needs it too: the format
allows DEL, C1 controls and bidirectional overrides in a string, and `serde_json` writes them unchanged.

The progress bar first used indicatif's own rate. A bar appears only after 0.2 s, and the work done until then
counted as instantaneous, which showed 1.2 TiB/s. The rate is now computed from the bar's first position.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

- **Memory** does not grow with the size of a result. Output that must wait for the command's success goes to an
  unnamed file in `TMPDIR` once it exceeds 256 KiB.
- **A failed command leaves nothing that looks complete.** With `--json`, and for a script other than one query,
  nothing is printed before success. A single query and `export` stream. If they fail after 256 KiB, a table ends
  with `(incomplete result)`, and CSV and JSON end with an unterminated string.
- **A closed pipe** ends the command quietly with status 0. It never aborts a write.
- **Stored text cannot control a terminal.** Control characters and bidirectional overrides are escaped in tables,
  logs, diffs, conflicts, errors and JSON. CSV and `export` are exact in a pipe or a file, and escaped on a terminal.
- **Progress bars** appear on stderr if it is a terminal and the operation takes longer than 0.2 s.

A script that ends between `BEGIN` and `COMMIT` is refused. `BEGIN READ ONLY` refuses writes up to its `COMMIT`, and a
statement that the script rolls back counts as having changed no row.
