"""A worker's connection to a job."""

import atexit
import ctypes
import itertools
import math
import os
import socket
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal, TypeVar, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from paceline import _convert, _loans, _native
from paceline._errors import InvalidArgument
from paceline._loops import BatchSteps, PassSteps, Steps
from paceline._memory import floats_at
from paceline._options import Initializer, Optimizer
from paceline._pass import NativePass, Pass, describe_pass
from paceline._step import Step
from paceline._table import Arrays, Catalog, Queries, Request, Table

Batch = TypeVar("Batch")
Reduce = Literal["sum", "mean"]

_connections: "weakref.WeakSet[_native.Handle]" = weakref.WeakSet()
_unnamed = itertools.count()


class Worker:
    """It holds the job's clock until it is closed. One thread at a time may use it."""

    def __init__(self, job: str, name: str, host_group: str, timeout: float | None) -> None:
        self.job, self.name, self.host_group = job, name, host_group
        encoded = _convert.text("a worker's name", name)
        group = _convert.text("host_group", host_group)
        self._handle = _native.Handle(
            "connect", os.fsencode(job), encoded, group, _convert.seconds(timeout)
        )
        self._catalog = Catalog("worker_table", self._handle)
        _connections.add(self._handle)

    def sparse(
        self,
        name: str,
        dim: int,
        *,
        optimizer: Optimizer | None = None,
        init: Initializer | None = None,
        values: tuple[ArrayLike, ArrayLike] | None = None,
        reduce: Reduce = "sum",
        age_aware: bool = True,
        expire_after: int = 0,
        bf16: bool = False,
        timeout: float | None = None,
    ) -> Table:
        """Declares a table from 64-bit keys to rows of `dim` floats. Doing so again is harmless.

        With no optimizer, pushes are added. With no `init`, weights start at zero. `values` gives
        starting (keys, rows), and counts only in the declaration that creates the table.
        reduce="mean" divides a round's sum by a whole clock's examples. If `expire_after` is
        positive, rows untouched for that many clocks are forgotten. `bf16` is lossy: workers'
        pushes and reads cross the network with 8 bits of precision.
        """
        dim = _convert.count("dim", dim, bits=32)
        options = _table_options(optimizer, init, reduce, age_aware, bf16)
        options.expire_after = _convert.count("expire_after", expire_after, bits=63)
        initial = Arrays() if values is None else Arrays.of_update(name, dim, values)
        return self._declare("worker_sparse", name, dim, options, initial, timeout)

    def dense(
        self,
        name: str,
        size: int,
        *,
        optimizer: Optimizer | None = None,
        init: Initializer | None = None,
        values: ArrayLike | None = None,
        reduce: Reduce = "sum",
        age_aware: bool = True,
        bf16: bool = False,
        timeout: float | None = None,
    ) -> Table:
        """Declares an array of `size` floats. The options are those of sparse."""
        options = _table_options(optimizer, init, reduce, age_aware, bf16)
        initial = Arrays() if values is None else Arrays.of_update(name, 0, values)
        return self._declare(
            "worker_dense", name, _convert.count("size", size), options, initial, timeout
        )

    def table(self, name: str, *, timeout: float | None = None) -> Table:
        """A table that somebody has declared."""
        return self._catalog.find(name, timeout)

    def begin(self, timeout: float | None = None) -> Step:
        """Waits at the gate for one step of textbook SSP: each clock is the last plus one.

        If the last step was not pushed, it ends, and its clock is handed out again.
        """
        return Step(self._catalog, self._next(None, catch_up=False, trim=False, timeout=timeout))

    @overload
    def steps(
        self, *, catch_up: bool = True, trim: bool = True, timeout: float | None = None
    ) -> Iterator[Step]: ...

    @overload
    def steps(
        self,
        batches: Pass,
        *,
        catch_up: bool = True,
        trim: bool = True,
        timeout: float | None = None,
    ) -> Iterator[tuple[Step, NDArray[np.int64]]]: ...

    @overload
    def steps(
        self,
        batches: Iterable[Batch],
        *,
        prefetch: Callable[[Batch], Queries] | None = None,
        catch_up: bool = True,
        trim: bool = True,
        timeout: float | None = None,
    ) -> Iterator[tuple[Step, Batch]]: ...

    @overload
    def steps(
        self,
        batches: Iterable[Any] | Pass,
        *,
        micro_batches: int | None,
        prefetch: Callable[[Any], Queries] | None = None,
        catch_up: bool = True,
        trim: bool = True,
        timeout: float | None = None,
    ) -> Iterator[tuple[Step, Any]]: ...

    def steps(
        self,
        batches: Iterable[Any] | Pass | None = None,
        *,
        micro_batches: int | None = None,
        prefetch: Callable[[Any], Queries] | None = None,
        catch_up: bool = True,
        trim: bool = True,
        timeout: float | None = None,
    ) -> Iterator[Any]:
        """The training loop, in which a laggard skips to the fleet's clock if `catch_up`.

        With `batches` it yields (step, batch), hands out again any batch whose step was dropped,
        and ends once all are saved. A Pass gives arrays of item numbers as its batches.

        With `micro_batches`, each step comes with an iterator over up to that many batches, which
        stops early when the step is out of time. The rest are left for the next step.

        `prefetch` maps a batch to the queries that its step will read, so that they are fetched
        while the step before it computes. `timeout` applies to each wait.
        """
        if micro_batches is not None and (
            batches is None or not _convert.count("micro_batches", micro_batches, 32)
        ):
            raise InvalidArgument("micro_batches must be 1 or more, and needs batches")
        if prefetch is not None and (batches is None or isinstance(batches, Pass)):
            raise InvalidArgument("prefetch needs an iterable of batches to look ahead in")
        shared = describe_pass(batches, micro_batches or 1) if isinstance(batches, Pass) else None

        def begin() -> Step | None:
            handle = self._next(shared, catch_up=catch_up, trim=trim, timeout=timeout)
            return Step(self._catalog, handle) if handle else None

        if batches is None:
            return Steps(begin)
        if isinstance(batches, Pass):
            return PassSteps(Steps(begin), batches.batch, micro_batches)
        fetch = None if prefetch is None else lambda batch: self.prefetch(prefetch(batch))
        return BatchSteps(Steps(begin), batches, micro_batches, fetch, timeout)

    def order(self, table: Table | str, keys: ArrayLike) -> NDArray[np.uint32]:
        """Places in the flattened `keys`, in the order that is quickest to read and push.

        The rows of distinct keys in that order are read, and can be pushed, without a copy.
        """
        name = self._catalog.find(table).name
        keys = _convert.keys(name, keys)
        places = np.empty(keys.size, np.uint32)
        rows = Arrays(keys).to_c(self._catalog.addresses[name])
        _native.call("worker_order", self._handle.pointer, ctypes.byref(rows), places.ctypes.data)
        return places

    def allocate(self, shape: int | tuple[int, ...]) -> NDArray[np.float32]:
        """An uninitialised array, which can be pushed without a copy even in a host group."""
        sides = shape if isinstance(shape, tuple) else (shape,)
        sides = tuple(_convert.count("a side of an array", side) for side in sides)
        floats, address = _convert.count("an array's size", math.prod(sides)), ctypes.c_void_p()
        memory = _native.Handle(
            "worker_allocate", self._handle.pointer, floats, ctypes.byref(address)
        )
        return floats_at(memory, address.value, sides)

    def prefetch(self, queries: Queries) -> None:
        """Starts fetching rows for the next step, whose reads use them if its bound allows."""
        request = Request.of_queries(self._catalog, queries, None)
        _native.call("worker_prefetch", self._handle.pointer, *request.arguments)

    @property
    def cursor(self) -> bytes | None:
        """The cursor of this name's last saved step, also after a restart."""
        address, size = ctypes.c_void_p(), ctypes.c_size_t()
        _native.call(
            "worker_cursor", self._handle.pointer, ctypes.byref(address), ctypes.byref(size)
        )
        return ctypes.string_at(address, size.value) if address else None

    def close(self, timeout: float | None = None) -> None:
        """Waits for every step, then releases the clock.

        Raises StepDropped for a drop that was neither seen on its ticket nor handed out again.
        """
        _native.call("worker_close", self._handle.pointer, _convert.seconds(timeout))
        _loans.collect()

    def __enter__(self) -> "Worker":
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            _leave(self._handle, 1 if issubclass(kind, KeyboardInterrupt) else None)
        elif not self._handle.inherited:
            self.close()

    def __repr__(self) -> str:
        return f"<Worker {self.name!r} of {self.job!r}>"

    def _next(
        self, shared: NativePass | None, *, catch_up: bool, trim: bool, timeout: float | None
    ) -> _native.Handle:
        options = bool(catch_up), bool(trim), _convert.seconds(timeout)
        if shared is None:
            return _native.Handle("worker_next", self._handle.pointer, None, *options)
        return _native.Handle(
            "worker_next_in_pass", self._handle.pointer, *map(ctypes.byref, shared), *options
        )

    def _declare(
        self,
        function: str,
        name: str,
        width: int,
        options: _native.TableOptions,
        initial: Arrays,
        timeout: float | None,
    ) -> Table:
        options.initial = initial.to_c()
        arguments = _convert.text("a table's name", name), width, ctypes.byref(options)
        handle = _native.Handle(
            function, self._handle.pointer, *arguments, _convert.seconds(timeout)
        )
        return self._catalog.add(name, handle)


def connect(
    job: _convert.JobPath | None = None,
    name: str | None = None,
    *,
    host_group: str = "",
    timeout: float | None = None,
) -> Worker:
    """Joins a job, and returns once that is committed. It replaces any live worker of that name.

    `job` is a local cluster's folder or a job file, by default $PACELINE_JOB. The default name is
    rank0, rank1 and so on under torchrun, which survives a restart, and a new one otherwise.
    Workers on one machine that give the same `host_group` read dense tables once for all, and sum
    their pushes before the network.
    """
    name = _default_name() if name is None else name
    return Worker(_convert.job_path(job), name, host_group, timeout)


def _default_name() -> str:
    if "RANK" in os.environ:
        return f"rank{os.environ['RANK']}"
    return f"{socket.gethostname()}-{os.getpid()}-{next(_unnamed)}"


def _table_options(
    optimizer: Optimizer | None,
    init: Initializer | None,
    reduce: Reduce,
    age_aware: bool,
    bf16: bool,
) -> _native.TableOptions:
    if reduce not in ("sum", "mean"):
        raise InvalidArgument(f"reduce must be 'sum' or 'mean', not {reduce!r}")
    if not isinstance(optimizer, Optimizer | None):
        raise InvalidArgument(f"optimizer must be one like paceline.SGD(lr=0.1), not {optimizer!r}")
    if not isinstance(init, Initializer | None):
        raise InvalidArgument(
            f"init must be one like paceline.Normal(0.01), not {type(init).__name__}; "
            "starting weights go in values="
        )
    options = _native.TableOptions(
        reduce_mean=reduce == "mean", age_aware=bool(age_aware), bf16=bool(bf16)
    )
    for choice in (optimizer, init):
        if choice is not None:
            choice._describe(options)
    return options


def _leave(connection: _native.Handle, timeout: float | None = None) -> None:
    if not connection.inherited:
        _native.call("worker_leave", connection.pointer, _convert.seconds(timeout))
        _loans.collect()


@atexit.register
def _leave_all() -> None:
    for connection in list(_connections):
        _leave(connection)
