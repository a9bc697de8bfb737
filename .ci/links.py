"""Fails if a link in a Markdown file leads nowhere, or any file names a page that docs/ lacks."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT = Path(__file__).resolve().parents[1]
# The journal cites the manual as it was, so only its links count.
NAMED_PAGE = r"\bdocs/[a-z/-]+\.md(#[a-z0-9-]+)?"


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


@cache
def tokens_of(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text())


@cache
def anchors_of(page: Path) -> set[str]:
    """As GitHub makes them."""
    counts = Counter(
        re.sub(r"[^\w -]", "", title.content.lower()).replace(" ", "-")
        for opening, title in pairwise(tokens_of(page))
        if opening.type == "heading_open"
    )
    return {f"{name}-{n}" if n else name for name, count in counts.items() for n in range(count)}


def references() -> Iterator[tuple[str, Path, str]]:
    """Where each stands, the folder that it is relative to, and its target."""
    for name in git("ls-files", "*.md"):
        page = ROOT / name
        for token in (child for block in tokens_of(page) for child in block.children or ()):
            target = str(token.attrGet("href") or token.attrGet("src") or "")
            if target and "://" not in target:
                yield name, page.parent, page.name + target if target[0] == "#" else target
    for line in git("grep", "-IoE", NAMED_PAGE, "--", ":!journal"):
        name, target = line.split(":")
        yield name, ROOT, target


def resolves(folder: Path, target: str) -> bool:
    path, _, anchor = target.partition("#")
    file = (folder / path).resolve()
    return file.exists() and (not anchor or anchor in anchors_of(file))


if __name__ == "__main__":
    broken = [f"{name}: {to}" for name, folder, to in references() if not resolves(folder, to)]
    sys.exit("\n".join(["These lead nowhere:", *broken]) if broken else 0)
