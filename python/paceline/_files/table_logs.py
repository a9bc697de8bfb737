"""Folders whose files count only if a log says so.

Such a table deletes, updates and compacts by writing the rows that remain to new files, which a
pass would train a second time. So a pass follows only a Delta table that has never done so.
Once its log has been cleaned up, only the pass shows that: each file it has had must still be live.
"""

import itertools
import json
import os
import re
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import unquote

from paceline._errors import InvalidArgument
from paceline._files.parquet import read_records

_HARMLESS_FEATURES = {"timestampNtz", "deletionVectors", "vacuumProtocolCheck", "columnMapping"}
_CHECKPOINT = re.compile(r"(\d{20})\.checkpoint(\.\d{10}\.(\d{10}))?\.parquet")
_CHECKPOINT_FIELDS = (
    *("add.path", "add.partitionValues", "add.deletionVector", "remove.path"),
    *("metaData.configuration", "protocol"),
)


@dataclass(frozen=True)
class TableLog:
    """The files that are committed, each with the values of its partition."""

    files: dict[Path, dict[str, str | None]]
    cleaned: Path | None = None  # The table's folder, if the log has lost its first commits.

    def partition_of(self, path: Path) -> dict[str, str | None] | None:
        return self.files.get(path)

    def missing(self, folder: Path) -> list[Path]:
        return [each for each in self.files if each.is_relative_to(folder) and not each.exists()]


def read_log(folder: Path) -> TableLog | None:
    """None unless the folder is such a table."""
    if os.path.isdir(folder / ".hoodie"):
        _refuse(folder, "a Hudi table")
    if os.path.isdir(folder / "metadata") and any((folder / "metadata").glob("*.metadata.json")):
        _refuse(folder, "an Iceberg table")
    if os.path.isdir(log := folder / "_delta_log"):
        return _read_delta_log(folder, log)
    if os.path.isdir(log := folder / "_spark_metadata"):
        return _read_stream_log(folder, log)
    return None


def _read_stream_log(folder: Path, log: Path) -> TableLog:
    """Spark's streams log whole URLs, under which the folder may no longer lie."""
    files: dict[Path, dict[str, str | None]] = {}
    for commit in log.glob("[0-9]*"):
        try:
            for line in filter(None, commit.read_bytes().splitlines()[1:]):
                *above, name = unquote(json.loads(line)["path"]).split("/")
                keys = list(itertools.takewhile(lambda each: "=" in each, reversed(above)))
                keys = keys[: len(keys) - _count_keys(folder)]
                files[folder.joinpath(*reversed(keys), name)] = {}
        except FileNotFoundError:
            continue  # A compacted commit has its files.
        except (OSError, ValueError, LookupError, TypeError, AttributeError):
            _refuse(folder, f"a Spark stream whose commit {commit.name} cannot be read")
    return TableLog(files)


def _count_keys(folder: Path) -> int:
    return len(list(itertools.takewhile(lambda each: "=" in each, reversed(folder.parts))))


def _read_delta_log(folder: Path, log: Path) -> TableLog:
    commits = {int(each.stem): each for each in sorted(log.glob("[0-9]" * 20 + ".json"))}
    first = max(commits, default=0)
    while first - 1 in commits:
        first -= 1
    files = {}
    for commit in [*(_checkpoint(folder, log, first - 1) if first else ()), *commits.values()]:
        try:
            actions = _read_actions(commit)
            for action in actions:
                _check(folder, action)
            for added in (each["add"] for each in actions if "add" in each):
                values = dict(added.get("partitionValues") or {})
                files[folder / unquote(added["path"])] = {
                    name: value or None for name, value in values.items()
                }
        except InvalidArgument:
            raise
        except (OSError, ValueError, LookupError, TypeError, AttributeError):
            if not os.path.lexists(commit):  # The log is being cleaned up.
                return _read_delta_log(folder, log)
            _refuse(folder, f"a Delta table whose commit {commit.name} cannot be read")
    return TableLog(files, folder if first else None)


def _checkpoint(folder: Path, log: Path, since: int) -> list[Path]:
    """The parts of the earliest whole one that is of that version or later."""
    found: dict[tuple[int, int], list[Path]] = {}
    for path in sorted(log.glob("*.parquet")):
        if (name := _CHECKPOINT.fullmatch(path.name)) and int(name[1]) >= since:
            found.setdefault((int(name[1]), int(name[3] or 1)), []).append(path)
    whole = [parts for (_, count), parts in found.items() if len(parts) == count]
    if not whole:
        _refuse(folder, "a Delta table whose log has lost commits, and has no checkpoint for them")
    return whole[0]


def _read_actions(path: Path) -> list[dict[str, Any]]:
    if path.suffix == ".json":
        return [json.loads(line) for line in path.read_bytes().splitlines() if line]
    return _read_checkpoint(path, path.stat().st_mtime_ns)


@lru_cache(16)
def _read_checkpoint(path: Path, _time: int) -> list[dict[str, Any]]:
    records = read_records(path, _CHECKPOINT_FIELDS)
    return [{kind: each for kind, each in record.items() if each} for record in records]


def _check(folder: Path, action: dict[str, Any]) -> None:
    added = action.get("add", {})
    settings = dict(action.get("metaData", {}).get("configuration") or {})
    features = set(action.get("protocol", {}).get("readerFeatures") or ()) - _HARMLESS_FEATURES
    if "remove" in action or added.get("deletionVector"):
        _refuse(folder, "a Delta table whose log has removed or rewritten rows")
    if settings.get("delta.columnMapping.mode", "none") != "none":
        features.add("columnMapping")
    if added.get("path", "").startswith("/") or ":/" in added.get("path", ""):
        features.add("files in other folders")
    if features:
        _refuse(folder, f"a Delta table with {', '.join(sorted(features))}")


def refuse_cleaned(folder: Path) -> NoReturn:
    _refuse(
        folder,
        "a Delta table whose log no longer shows if rows were rewritten, while a file that the "
        "pass has had is gone, unreadable, or no longer given to it",
    )


def _refuse(folder: Path, what: str) -> NoReturn:
    raise InvalidArgument(
        f"{folder} is {what}, so its files are not just its rows. Write its rows out as plain "
        "Parquet, or give the pass a list of the table's live files"
    )
