"""Folders whose files count only if a log says so.

Such a table deletes, updates and compacts by writing the rows that remain to new files, which a
pass would train a second time. So a pass follows only a Delta table that has never done so.
"""

import json
import os
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import unquote

from paceline._errors import InvalidArgument

_HARMLESS_FEATURES = {"timestampNtz", "deletionVectors", "vacuumProtocolCheck", "columnMapping"}


def committed_files(folder: Path) -> set[Path] | None:
    """None unless the folder is such a table."""
    if os.path.isdir(folder / ".hoodie"):
        _refuse(folder, "a Hudi table")
    if os.path.isdir(folder / "metadata") and any((folder / "metadata").glob("*.metadata.json")):
        _refuse(folder, "an Iceberg table")
    if not os.path.isdir(log := folder / "_delta_log"):
        return None
    files = set()
    for version, commit in enumerate(sorted(log.glob("[0-9]" * 20 + ".json"))):
        if int(commit.stem) != version:
            _refuse(folder, "a Delta table whose log no longer shows if rows were rewritten")
        try:
            actions = [json.loads(line) for line in commit.read_bytes().splitlines() if line]
            for action in actions:
                _check(folder, action)
            files |= {folder / unquote(each["add"]["path"]) for each in actions if "add" in each}
        except InvalidArgument:
            raise
        except (OSError, ValueError, LookupError, TypeError, AttributeError):
            _refuse(folder, f"a Delta table whose commit {commit.name} cannot be read")
    return files


def _check(folder: Path, action: dict[str, Any]) -> None:
    added = action.get("add", {})
    settings = action.get("metaData", {}).get("configuration") or {}
    features = set(action.get("protocol", {}).get("readerFeatures") or ()) - _HARMLESS_FEATURES
    if "remove" in action or added.get("deletionVector"):
        _refuse(folder, "a Delta table whose log has removed or rewritten rows")
    if settings.get("delta.columnMapping.mode", "none") != "none":
        features.add("columnMapping")
    if added.get("path", "").startswith("/") or ":/" in added.get("path", ""):
        features.add("files in other folders")
    if features:
        _refuse(folder, f"a Delta table with {', '.join(sorted(features))}")


def _refuse(folder: Path, what: str) -> NoReturn:
    raise InvalidArgument(
        f"{folder} is {what}, so its files are not just its rows. Write its rows out as plain "
        "Parquet, or give the pass a list of the table's live files"
    )
