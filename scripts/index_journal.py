#!/usr/bin/env python3
"""Writes the index of each directory of the journal from the titles of its files.

With `--check`, it writes nothing and exits with status 1 if an index is outdated.
"""

import argparse
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INDEX_TITLES = {
    "decisions": "Decisions",
    "checks": "Checks and measurements",
    "bugs/open": "Open bugs",
    "bugs/fixed": "Fixed bugs",
}
# The first paragraph of a decision that no longer holds starts with one of these.
STATUS_HEADINGS = {"**Superseded in part": "Superseded in part", "**Superseded": "Superseded"}


def format_index(directory: Path, title: str) -> str:
    """Returns the index of `directory`, with superseded entries under their own headings."""
    sections: dict[str, list[str]] = {title: [], **{name: [] for name in STATUS_HEADINGS.values()}}
    for path in sorted(directory.glob("*.md")):
        if path.name == "README.md":
            continue
        heading, _, body = path.read_text().partition("\n")
        section = next((name for prefix, name in STATUS_HEADINGS.items() if body.lstrip().startswith(prefix)), title)
        sections[section].append(f"- [{heading.removeprefix('# ')}]({path.name})\n")
    return "\n".join(
        f"{'#' if name == title else '##'} {name}\n\n{''.join(lines)}" for name, lines in sections.items() if lines
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    is_check = parser.parse_args().check
    status = 0
    for name, title in INDEX_TITLES.items():
        index_path = JOURNAL_DIRECTORY / name / "README.md"
        index = format_index(index_path.parent, title)
        if not is_check:
            index_path.write_text(index)
        elif index_path.read_text() != index:
            print(f"journal/{name}/README.md is outdated; run scripts/index_journal.py", file=sys.stderr)
            status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
