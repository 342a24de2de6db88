# Pasted statements became a commit message

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Pasting `.commit Add 1` and an `INSERT` into the shell committed with both lines as the message. The `INSERT` never ran.

## Cause

A bracketed paste is one input, and an input that started with a dot was one command.

## Fix

An input is split into dot commands and the SQL between them. An error discards the remaining parts.

## Attempts that failed

None.

## Cost

None.

## Tests

`pasted_dot_command_ends_with_its_line`, and the script `sql/shell_paste_becomes_commit_message`.
