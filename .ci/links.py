#!/usr/bin/env python3
"""Checks that every relative link in the repository's Markdown leads to a file, and to a heading if it names one."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def prose(page: Path) -> Iterator[tuple[int, str]]:
    """The numbered lines of a page that are outside its code blocks."""
    in_code = False
    for number, line in enumerate(page.read_text().splitlines(), 1):
        if line.lstrip().startswith("```"):
            in_code = not in_code
        elif not in_code:
            yield number, line


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives a page's headings. A repeated heading gets a number."""
    titles = (line.lstrip("#").strip() for _, line in prose(page) if re.match("#+ ", line))
    names = Counter(re.sub(r"\]\([^)]*\)|[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles)
    return {f"{name}-{n}" if n else name for name, count in names.items() for n in range(count)}


def broken_links(page: Path) -> Iterator[str]:
    for number, line in prose(page):
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub("`[^`]*`", "", line)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (
                anchor and target.suffix == ".md" and anchor not in anchors(target.resolve())
            ):
                yield f"{page.relative_to(ROOT)}:{number}: {link} leads nowhere"


def main() -> None:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    sys.exit("\n".join(link for page in pages for link in broken_links(ROOT / page)) or None)


main()
