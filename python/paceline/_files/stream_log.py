"""A folder that a Spark stream writes, whose files count only once its log has them."""

import json
from pathlib import Path
from urllib.parse import unquote

from paceline._errors import InvalidArgument
from paceline._files.partitions import last_keys

LOG = "_spark_metadata"


def committed_files(folder: Path) -> set[Path]:
    """The log has whole URLs, under which the folder may no longer lie."""
    files, own_keys = set(), len(last_keys(folder.parts))
    for commit in (folder / LOG).glob("[0-9]*"):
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
