#!/usr/bin/env python3
"""Checks that the relative links of all tracked Markdown files name existing files and headings.

It also checks each `docs/NAME.md` in other tracked files, such as in a comment or an error message.
"""

import functools
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#{1,6} (.+)$", re.MULTILINE)
LINK = re.compile(r'(?:\]\(|<img src=")([^\s)"]+)')
MANUAL_PAGE = re.compile(r"\bdocs/[a-z-]+\.md(?:#[a-z0-9-]+)?")


def read_prose(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text())


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub generates for the headings in `path`."""
    headings = HEADING.findall(read_prose(path))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {
        f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)
    }


def list_links(path: Path) -> Iterator[tuple[Path, str]]:
    """Yields each link in `path`, after the directory to which it is relative."""
    if path.suffix == ".md":
        yield from ((path.parent, link) for link in LINK.findall(CODE_SPAN.sub("", read_prose(path))))
    else:
        yield from ((ROOT, link) for link in MANUAL_PAGE.findall(path.read_text(errors="replace")))


def find_broken_links(path: Path) -> Iterator[str]:
    for directory, link in list_links(path):
        url = urlsplit(link)
        if url.scheme:
            continue
        target = directory / unquote(url.path) if url.path else path
        if not target.exists():
            yield f"{path.relative_to(ROOT)}: {link}: no such file"
        elif url.fragment and target.suffix == ".md" and url.fragment not in list_anchors(target.resolve()):
            yield f"{path.relative_to(ROOT)}: {link}: no such heading"


def check_links() -> int:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    errors = [error for name in names if (ROOT / name).is_file() for error in find_broken_links(ROOT / name)]
    print(*errors, f"{len(errors)} broken links", sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(check_links())
