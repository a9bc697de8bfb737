"""Lists and reads the objects of buckets, through s3fs.

What is wrong with one object raises OSError, as for a file, so that a pass goes on without it. An
outage or a wrong key is no file's fault. It raises Paceline's own errors, which end the loop.
"""

import errno
import io
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from paceline._errors import Error, InvalidArgument, Unavailable

SCHEME = "s3://"
_PAGE = 1000  # Names. S3 gives no more.

# The reply to a HEAD has only a status for its code.
_GONE = {"NoSuchKey", "404"}
_UNREADABLE = {"AccessDenied", "403", "InvalidObjectState"}
_REPLACED = {"PreconditionFailed", "InvalidRange"}
_TRY_LATER = {408, 429}


@dataclass(frozen=True)
class ObjectStatus:
    """Stands in for an os.stat_result."""

    st_size: int
    etag: str
    st_mtime = st_mtime_ns = 0  # An object appears whole, so it need not rest.


class S3:
    """A `name` is BUCKET/KEY."""

    @cached_property
    def _files(self) -> Any:
        try:
            import s3fs  # type: ignore[import-untyped]
        except ImportError as error:
            raise Error("a pass over s3:// needs s3fs: pip install 'paceline[s3]'") from error
        files = s3fs.S3FileSystem(use_listings_cache=False, skip_instance_cache=True)
        files.split_path = _split_name
        return files

    def objects(self, prefix: str, page: int | None = None) -> Iterator[tuple[str, ObjectStatus]]:
        """Those whose names begin with `prefix`, each with its name."""
        bucket, _, start = prefix.partition("/")
        request = {"Bucket": bucket, "Prefix": start, "MaxKeys": page or _PAGE}
        files = self._files
        while True:
            with _translated("list", prefix):
                reply = files.call_s3("list_objects_v2", **request)
            for each in reply.get("Contents", ()):
                yield f"{bucket}/{each['Key']}", _status(each["Size"], each)
            if not reply["IsTruncated"]:
                return
            request["ContinuationToken"] = reply["NextContinuationToken"]

    def stat(self, name: str) -> ObjectStatus:
        bucket, _, key = name.partition("/")
        files = self._files
        with _translated("read", name):
            reply = files.call_s3("head_object", Bucket=bucket, Key=key)
        return _status(reply["ContentLength"], reply)

    def open(self, name: str, version: ObjectStatus) -> io.RawIOBase:
        """It never gives the bytes of another version."""
        files = self._files
        with _translated("read", name):
            file = files.open(name, cache_type="none")
        if _status(file.size, file.details) != version:
            raise _replaced()
        return _Opened(name, file)


class _Opened(io.RawIOBase):
    def __init__(self, name: str, file: Any) -> None:
        self._name, self._file = name, file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._file.seek(offset, whence))

    def readinto(self, buffer: Any) -> int:
        with _translated("read", self._name):
            return int(self._file.readinto(buffer))


def _split_name(name: str) -> tuple[str, str, None]:
    """Its bucket, its key and no version. s3fs would end the key at a `?versionId=` in it."""
    bucket, _, key = name.partition("/")
    return bucket, key, None


def _status(size: int, details: dict[str, Any]) -> ObjectStatus:
    return ObjectStatus(size, details.get("ETag", "").strip('"'))


def _replaced() -> OSError:
    return OSError(errno.ESTALE, "it has been replaced")


@contextmanager
def _translated(action: str, name: str) -> Iterator[None]:
    try:
        yield
    except MemoryError:
        raise
    except Exception as error:  # s3fs passes on those of botocore, aiohttp and asyncio.
        raise _translate(error, f"cannot {action} {SCHEME}{name}") from error


def _translate(error: Exception, failure: str) -> Exception:
    from botocore import exceptions  # type: ignore[import-untyped]

    cause: Any = error
    while cause is not None and not isinstance(cause, exceptions.ClientError):
        cause = cause.__cause__ or cause.__context__
    if cause is not None:
        return _translate_reply(cause.response, failure)
    if isinstance(error, FileNotFoundError):
        return FileNotFoundError(errno.ENOENT, "there is no such object")
    is_silence = isinstance(error, exceptions.ConnectionError | exceptions.HTTPClientError)
    if isinstance(error, exceptions.BotoCoreError) and not is_silence:
        return InvalidArgument(f"{failure}: {error}")
    return Unavailable(f"{failure}: {error}")


def _translate_reply(reply: dict[str, Any], failure: str) -> Exception:
    code, status = reply["Error"].get("Code"), reply["ResponseMetadata"]["HTTPStatusCode"]
    answer = f"{code} ({reply['Error'].get('Message')})"
    if code in _GONE:
        return FileNotFoundError(errno.ENOENT, answer)
    if code in _UNREADABLE:
        return PermissionError(errno.EACCES, answer)
    if code in _REPLACED:
        return _replaced()
    kind = Unavailable if status >= 500 or status in _TRY_LATER else InvalidArgument
    return kind(f"{failure}: its server answers {answer}")
