"""Where the adapter refuses, and its source without one of those refusals."""

import ast
import re
import traceback
from pathlib import Path
from typing import NamedTuple

import paceline

PACKAGE = Path(paceline.__file__).resolve().parent


class Site(NamedTuple):
    """Of a `raise`."""

    file: str  # Within the package.
    line: int

    def __str__(self):
        return f"{self.file}:{self.line}"


def describe(error):
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return f"refused at {frame.filename.rpartition('/paceline/')[2]}:{frame.lineno}: {error}"


def site_in(description):
    found = re.match(r"refused at (.+?):(\d+): ", description)
    return found and Site(found[1], int(found[2]))


def _raises(text):
    return [it for it in ast.walk(ast.parse(text)) if isinstance(it, ast.Raise)]


def without(sites):
    """The changed files' texts, by path. Every line keeps its number."""
    texts = {}
    for site in sites:
        path = PACKAGE / site.file
        text = texts.get(path) or path.read_text()
        (node,) = (it for it in _raises(text) if it.lineno <= site.line <= it.end_lineno)
        lines, blank = text.split("\n"), [""] * (node.end_lineno - node.lineno)
        lines[node.lineno - 1 : node.end_lineno] = [" " * node.col_offset + "pass", *blank]
        texts[path] = "\n".join(lines)
    return texts


def sites_in(folder):
    """Yields each of its refusals, with the beginning of its text."""
    for path in sorted((PACKAGE / folder).glob("*.py")):
        for node in _raises(path.read_text()):
            if (text := ast.unparse(node)).startswith("raise InvalidArgument("):
                yield Site(str(path.relative_to(PACKAGE)), node.lineno), text[22:100]
