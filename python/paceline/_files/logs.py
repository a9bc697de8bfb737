"""Folders whose files count only if a log says so: tables, and what a Spark stream writes."""

import json
from collections.abc import Callable, Iterable
from functools import cache
from urllib.parse import unquote

from paceline._errors import InvalidArgument
from paceline._files.found import Troubles
from paceline._files.partitions import last_keys
from paceline._files.paths import FilePath, ObjectPath

_STREAM_LOG = "_spark_metadata"


class Logs:
    """It serves for one listing."""

    def __init__(self, is_folder: Callable[[FilePath], bool]) -> None:
        self._is_folder = is_folder
        self.around = cache(self._around)
        self.all_committed: set[FilePath] = set()

    def _around(self, folder: FilePath) -> set[FilePath] | None:
        """The committed files of the stream that it lies in, if any. Refuses a table."""
        self._refuse_table(folder)
        if self._is_folder(folder / _STREAM_LOG):
            committed = _committed_files(folder)
            self.all_committed |= committed
            return committed
        return None if folder == folder.parent else self.around(folder.parent)

    def _refuse_table(self, folder: FilePath) -> None:
        """A table deletes, updates and compacts by writing old rows to new files."""
        if not (kind := self._kind_of_table(folder)):
            return
        advice = "its rows out as plain Parquet, or give the pass a list of the table's live files"
        if kind == "a Delta" and not isinstance(folder, ObjectPath):
            advice = (
                f"paceline.TablePass(name, {str(folder)!r}, batch). Under the same name, it goes "
                "on with a pass that FilePass began before release 0.8.0"
            )
        raise InvalidArgument(
            f"{folder} is {kind} table, so its files are not just its rows. Write {advice}"
        )

    def _kind_of_table(self, folder: FilePath) -> str | None:
        if self._is_folder(folder / "_delta_log"):
            return "a Delta"
        metadata = folder / "metadata"
        if self._is_folder(metadata) and any(metadata.glob("*.metadata.json")):
            return "an Iceberg"
        return "a Hudi" if self._is_folder(folder / ".hoodie") else None


def name_missing(committed: Iterable[FilePath], troubles: Troubles) -> None:
    troubles |= dict.fromkeys(committed, "is in its table's log, but is gone")


def _committed_files(folder: FilePath) -> set[FilePath]:
    """The log has whole URLs, under which the folder may no longer lie."""
    files, own_keys = set(), len(last_keys(folder.parts))
    for commit in (folder / _STREAM_LOG).glob("[0-9]*"):
        try:
            for line in filter(None, commit.read_bytes().splitlines()[1:]):
                *above, name = unquote(json.loads(line)["path"]).split("/")
                files.add(folder.joinpath(*last_keys(above)[own_keys:], name))
        except FileNotFoundError:
            continue  # A compacted commit has its files.
        except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
            raise InvalidArgument(
                f"{folder} is a Spark stream whose commit {commit.name} cannot be read, so the "
                "pass cannot tell which of its files count"
            ) from error
    return files
