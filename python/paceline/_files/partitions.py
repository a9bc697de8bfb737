"""Folders named `key=value`, which become columns of the Parquet files in them."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from urllib.parse import unquote

from paceline._files.parquet import arrow
from paceline._files.paths import FilePath
from paceline._files.survey import shown

Partition = dict[str, str | None]

_NULL = "__HIVE_DEFAULT_PARTITION__"


def values_in(folders: Iterable[str]) -> Partition:
    pairs = (map(unquote, shown(name).split("=", 1)) for name in folders if "=" in name)
    return {key: None if value == _NULL else value for key, value in pairs}


def last_keys(folders: Sequence[str]) -> list[str]:
    """The unbroken run of such folders at the end."""
    return list(itertools.takewhile(lambda name: "=" in name, reversed(folders)))[::-1]


def integer_keys(paths: Iterable[FilePath]) -> set[str]:
    """Those whose values are all whole numbers, as pyarrow infers it."""
    values = defaultdict(set)
    for folder in {path.parent for path in paths}:
        for key, value in values_in(folder.parts).items():
            values[key].add(value)
    pa, keys = arrow(), set()
    for key, texts in values.items():
        with suppress(pa.ArrowInvalid):
            pa.array(texts, pa.string()).cast(pa.int32())
            keys.add(key)
    return keys
