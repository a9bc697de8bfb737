"""Lists and reads the objects of buckets, through botocore.

What is wrong with one object raises OSError, as for a file, so that a pass goes on without it. An
outage or a wrong key is no file's fault. It raises Paceline's own errors, which end the loop.
"""

import errno
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from paceline._errors import Error, InvalidArgument, Unavailable

SCHEME = "s3://"
_PAGE = 1000  # Names. S3 gives no more.
_ATTEMPTS = 10  # As for checkpoints.
_ATTEMPTS_AT_A_BODY = 3  # botocore repeats a request only until its reply begins.

_UNREADABLE = {"AccessDenied", "InvalidObjectState"}
_STALE_KEYS = {"ExpiredToken", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"}
_TRY_LATER = {408, 429}


@dataclass(frozen=True)
class ObjectStatus:
    """Stands in for an os.stat_result."""

    st_size: int
    etag: str
    st_mtime = st_mtime_ns = 0  # An object appears whole, so it need not rest.


class _OutOfRange(OSError):
    pass


class S3:
    """A `name` is BUCKET/KEY. Any number of threads may call it at once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._client: Any = None

    def objects(self, prefix: str, page: int | None = None) -> Iterator[tuple[str, ObjectStatus]]:
        """Those whose names begin with `prefix`, each with its name."""
        bucket, _, start = prefix.partition("/")
        request = {"Bucket": bucket, "Prefix": start, "MaxKeys": page or _PAGE}
        while True:
            reply = self._call("list_objects_v2", request, f"cannot list {SCHEME}{prefix}")
            for each in reply.get("Contents", ()):
                yield f"{bucket}/{each['Key']}", ObjectStatus(each["Size"], each["ETag"].strip('"'))
            if not reply["IsTruncated"]:
                return
            request["ContinuationToken"] = reply["NextContinuationToken"]

    def stat(self, name: str) -> ObjectStatus:
        """It asks for the first byte, since the reply to a HEAD does not say why it is refused."""
        try:
            reply = self._get(name, Range="bytes=0-0")
        except _OutOfRange:
            return ObjectStatus(0, "")
        size = reply.get("ContentRange", "").partition("/")[2] or reply["ContentLength"]
        return ObjectStatus(int(size), reply["ETag"].strip('"'))

    def read(self, name: str, version: ObjectStatus, start: int, end: int) -> bytes:
        """It never gives the bytes of another version."""
        span = f"bytes={start}-{end - 1}"
        data: bytes = self._get(name, Range=span, IfMatch=f'"{version.etag}"')["Body"]
        if len(data) != end - start:
            raise Error(f"cannot read {SCHEME}{name}: its server gives no ranges")
        return data

    def _get(self, name: str, **options: str) -> Any:
        bucket, _, key = name.partition("/")
        request = {"Bucket": bucket, "Key": key, **options}
        return self._call("get_object", request, f"cannot read {SCHEME}{name}")

    def _call(self, method: str, request: dict[str, Any], failure: str) -> Any:
        errors = _botocore().exceptions
        try:
            client = self._connected()
            try:
                return _whole_reply(client, method, request)
            except errors.ClientError as error:
                if error.response["Error"].get("Code") not in _STALE_KEYS:
                    raise
            return _whole_reply(self._connected(refused=client), method, request)
        except errors.ClientError as error:
            raise _meaning_of(error.response, failure) from error
        except (errors.ConnectionError, *_errors_of_a_body()) as error:
            raise Unavailable(f"{failure}: {error}") from error
        except (errors.BotoCoreError, ValueError) as error:
            raise InvalidArgument(f"{failure}: {error}") from error

    def _connected(self, refused: Any = None) -> Any:
        """botocore renews the keys of a role, but only a new client reads a file's again."""
        with self._lock:
            if self._client is None or self._client is refused:
                botocore = _botocore()
                session = botocore.session.get_session()
                attempts = session.get_config_variable("max_attempts") or _ATTEMPTS
                retries = {"mode": "standard", "total_max_attempts": attempts}
                self._client = session.create_client(
                    "s3",
                    os.environ.get("AWS_REGION") or None,
                    config=botocore.config.Config(retries=retries),
                )
            return self._client


def _botocore() -> Any:
    try:
        import botocore.config  # type: ignore[import-untyped]
        import botocore.session  # type: ignore[import-untyped]
    except ImportError as error:
        raise Error("a pass over s3:// needs botocore: pip install 'paceline[s3]'") from error
    return botocore


def _errors_of_a_body() -> tuple[type[Exception], ...]:
    from urllib3.exceptions import HTTPError

    errors = _botocore().exceptions
    return errors.HTTPClientError, errors.IncompleteReadError, HTTPError


def _whole_reply(client: Any, method: str, request: dict[str, Any], attempt: int = 1) -> Any:
    reply = getattr(client, method)(**request)
    try:
        return reply | {"Body": reply["Body"].read()} if "Body" in reply else reply
    except _errors_of_a_body():
        if attempt == _ATTEMPTS_AT_A_BODY:
            raise
    return _whole_reply(client, method, request, attempt + 1)


def _meaning_of(reply: dict[str, Any], failure: str) -> Exception:
    code, status = reply["Error"].get("Code"), reply["ResponseMetadata"]["HTTPStatusCode"]
    answer = f"{code} ({reply['Error'].get('Message')})"
    if code == "NoSuchKey":
        return FileNotFoundError(errno.ENOENT, answer)
    if code in _UNREADABLE:
        return PermissionError(errno.EACCES, answer)
    if code in ("PreconditionFailed", "InvalidRange"):
        replaced = _OutOfRange if code == "InvalidRange" else OSError
        return replaced(errno.ESTALE, "it has been replaced")
    kind = Unavailable if status >= 500 or status in _TRY_LATER else InvalidArgument
    return kind(f"{failure}: its server answers {answer}")
