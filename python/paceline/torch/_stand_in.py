"""The parameter that stands for rows on the servers."""

import copy
import math
import weakref
from collections import deque
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._handed_out import HandedOut
from paceline.torch._init_recorder import InitRecorder, shape_for_init
from paceline.torch._intercept import (
    SHAPE_QUERIES,
    call_of,
    is_being_wrapped,
    is_metadata,
    is_tracing,
    name_of,
    outside_modes,
    substitute,
    uncompiled,
    unintercepted,
)
from paceline.torch._lookups import Lookup, Weight, is_lookup, pack_ids, read_rows, tracked
from paceline.torch._pooling import pooled, shaped, with_gradient_by_frequency
from paceline.torch._row_gradients import RowGradients
from paceline.torch._tables import EditedRows, Tables
from paceline.torch._tracked_views import TrackedView
from paceline.torch._transfer import Floats, to_host
from paceline.torch._tripwire import arm, disarm, is_conj

# The most weights of a table that is read whole: in each step, and if no worker ever held it.
MAX_WHOLE_IN_LOSS = 2**24
MAX_WHOLE = 2**28
MOST_FOLLOWED_IN_STEPS = 2**20  # Of a table whose memory the script can see.

_MOST_LENT = 1024
_CASTS = frozenset({"bfloat16", "cpu", "cuda", "double", "empty_like", "float", "half", "to"})
_LAYOUT_QUERIES = frozenset(
    {"data_ptr", "is_conj", "is_inference", "is_neg", "storage_offset", "stride", "untyped_storage"}
)
_TAKING_DATA = frozenset({"alias", "clone", "detach"})
_STATE_MAKERS = frozenset({"full_like", "zeros_like"})  # Adagrad makes its state at once.


class Shared:
    """What a stand-in has in common with its casts."""

    def __init__(self, tables: Tables, was_whole: bool) -> None:
        self.tables, self.was_whole = tables, was_whole
        self.gradients = RowGradients(tables.dims, tables.count)
        self.whole: Tensor | None = None  # A converted table, read whole. The user may change it.
        self.whole_as_read: Tensor | None = None
        self.handed_out = HandedOut()
        self.viewed: Tensor | None = None  # An outdated `whole`, whose memory the script can see.
        self.viewed_as_left: Tensor | None = None  # The script may write to that, too.
        self.early_views: list[weakref.ref[Tensor]] = []  # Any may be a NumPy array's.
        self.changes = 0  # This worker's steps and writes.
        # Copies of rows, with their versions, where PyTorch would have given views.
        self.lent: deque[tuple[Tensor, int]] = deque(maxlen=_MOST_LENT)


class StandIn(Weight):
    """Holds no values, and gets them when an operation needs them.

    A lookup reads its rows. Anything else reads a converted embedding whole, and is refused for a
    collection, which has no last row.
    """

    shared: Shared
    _is_detached = False  # As in a state_dict().
    _cast_at: int | None = None  # Of a cast that was too large to copy: the table's changes.
    _copy: Tensor | None = None  # Of such a cast, once it has been needed.
    is_conj = is_conj

    @staticmethod
    def take_over(weight: Tensor, tables: Tables, was_whole: bool = False) -> "StandIn":
        """Works in place, so that optimizers, ties and lists of penalised weights still hold."""
        weight.grad, weight.data = None, weight.new_empty(0)
        weight.__class__ = StandIn
        assert isinstance(weight, StandIn)
        weight.shared = Shared(tables, was_whole)
        arm(weight)
        return weight

    def give_back(self) -> Tensor:
        """The reverse of take_over, but that the values are undefined."""
        weight: Tensor = self
        with unintercepted():
            self.data = self.new_empty(self._shape())
        del self.shared
        disarm(weight)
        weight.__class__ = nn.Parameter
        return weight

    @property
    def tables(self) -> Tables:
        return self.shared.tables

    @property
    def row_count(self) -> int | None:
        return self.shared.tables.count

    @property
    def row_gradients(self) -> RowGradients:
        return self.shared.gradients

    @property
    def grad(self) -> Tensor | None:
        # torch.compile inspects the weight, and would refuse a gradient of another shape.
        return None if torch.compiler.is_compiling() else self.shared.gradients.joined()

    @grad.setter
    def grad(self, values: Tensor | None) -> None:
        if values is None:
            self.shared.gradients.clear()
        elif not values.numel():  # From autograd, which has given the rows to `gradients`.
            return
        elif (present := self.grad) is not None and present.shape == values.shape:
            present.copy_(values)
        else:
            raise InvalidArgument(
                "a table's .grad comes from backward(). It can be scaled in place, but not replaced"
            )

    def look_up(self, ids: Packed, padding: int | None) -> list[Tensor]:
        """For each table, a matrix with a row for each id. It takes one read at most."""
        lookup, source = Lookup(self, ids, padding), self.shared.tables.source
        if source is not None and self.is_remote:
            with unintercepted():
                trained = self.requires_grad and torch.is_grad_enabled()
            if rows := source.foretold(lookup, trained):
                return rows
        lookup.require_in_range()
        return read_rows([lookup], self._fetch)[0]

    @property
    def is_remote(self) -> bool:
        return self.shared.whole is None and not self.shared.tables.held

    def edits(self) -> dict[str, EditedRows]:
        """The rows that were changed here."""
        self._require_lent_unchanged()
        self._find_writes_to_views(MOST_FOLLOWED_IN_STEPS)
        whole, as_read = self.shared.whole, self.shared.whole_as_read
        if whole is None or as_read is None:
            return self.tables.edits()
        ids = (whole != as_read).any(1).nonzero().flatten()
        rows = ids.cpu(), as_read[ids].cpu().float(), whole[ids].cpu().float()
        return dict.fromkeys(self.tables.dims, rows) if len(ids) else {}

    def read_whole_into(self, whole: Tensor) -> None:
        """The script may still have that tensor, as from `weight.data`, and go on to edit it."""
        self.shared.whole = whole.copy_(self._whole())

    def keep_up_to_date(self, views: list[tuple[Tensor, int]]) -> None:
        """Of tensors that shared the weight's memory, each from that place on."""
        for view, first in views:
            if view.requires_grad:
                TrackedView.take_over(view, self, first)
        views = [it for it in views if not it[0].requires_grad]
        layouts = [(view.shape, view.stride(), first) for view, first in views]

        def read() -> list[Tensor]:
            whole = self._whole()
            start = int(whole.storage_offset())
            return [whole.as_strided(size, step, start + first) for size, step, first in layouts]

        for view, first in views[:1]:
            shape, start = self._shape(), view.storage_offset() - first
            self.shared.viewed = view.as_strided(shape, (shape[1], 1), start).data
            self.shared.early_views = [weakref.ref(it) for it, _ in views]
        self.shared.handed_out.add([view for view, _ in views], read)
        self.shared.handed_out.outdate()

    def is_edited(self) -> bool:
        self._require_lent_unchanged()
        self._find_writes_to_views(MOST_FOLLOWED_IN_STEPS)
        whole, as_read = self.shared.whole, self.shared.whole_as_read
        if whole is None or as_read is None:
            return bool(self.tables.held)
        return not torch.equal(whole, as_read)

    def forget_whole(self) -> None:
        shared = self.shared
        memory = shared.viewed if shared.whole is None else shared.whole
        viewed = memory if memory is not None and self._has_views(memory) else None
        if viewed is None:
            shared.viewed_as_left = None
        elif shared.whole is not None:
            with outside_modes():
                shared.viewed_as_left = viewed.clone()
        shared.viewed, shared.whole, shared.whole_as_read = viewed, None, None
        shared.handed_out.outdate()

    def _find_writes_to_views(self, most_weights: float = math.inf) -> None:
        """They are changes by hand like any others."""
        shared = self.shared
        viewed, as_left = shared.viewed, shared.viewed_as_left
        if viewed is None or as_left is None or viewed.numel() > most_weights:
            return
        if not torch.equal(viewed, as_left):
            shared.viewed = shared.viewed_as_left = None
            shared.whole_as_read, shared.whole = as_left, viewed

    def update_views(self) -> None:
        if self.shared.viewed is not None and self._has_views(self.shared.viewed):
            self._whole()

    def _has_views(self, whole: Tensor) -> bool:
        """Other than those that bring themselves up to date."""
        memory = whole.untyped_storage()
        known = 2 + self.shared.handed_out.count_in(memory._cdata)  # With `whole` and `memory`.
        has_early = any(it() is not None for it in self.shared.early_views)
        return has_early or torch._C._storage_Use_Count(memory._cdata) > known

    def __repr__(self) -> str:  # type: ignore[override]
        return f"<the rows of {', '.join(self.tables.dims)}>"

    def __format__(self, _: str) -> str:
        return repr(self)

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        make, arguments = self.__reduce_ex__(0)
        return memo.setdefault(id(self), make(*copy.deepcopy(arguments, memo)))

    def __reduce_ex__(self, _: Any) -> Any:
        """A copy keeps the rows as they are now."""
        if self._can_be_whole():
            return nn.Parameter, (self._whole().to(self.device, self.dtype), self.requires_grad)
        with unintercepted():
            return _rebuild, (self.new_empty(0), self.requires_grad, self.tables)

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, _: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if function is functional.embedding or function is functional.embedding_bag:
            return _embed(function, *args, **kwargs)
        if function is torch.autograd.grad:
            raise InvalidArgument(
                "autograd.grad cannot give a table's gradient. Call backward(), or ask for the "
                "gradient of the rows that you look up"
            )
        name = name_of(function)
        if not args and "input" in kwargs:
            kwargs = dict(kwargs)
            args = (kwargs.pop("input"),)
        first = args[0] if args else kwargs.get("tensor")
        if name in _STATE_MAKERS and isinstance(first, StandIn) and first._fits_a_loss():
            return function(first._empty_whole(), *args[1:], **kwargs)
        if is_metadata(name) or name in _STATE_MAKERS or name == "backward" or is_tracing():
            with unintercepted():
                return function(*args, **kwargs)
        if isinstance(first, StandIn):
            result = first._apply_as_first(name, function, args[1:], kwargs)
            if result is not NotImplemented:
                return result
        args, kwargs = substitute((args, kwargs), _values_of)
        return function(*args, **kwargs)

    def _values_when_tripped(self, operator: str) -> Tensor:
        if operator not in _TAKING_DATA:
            if call_of(nn.parallel.DistributedDataParallel.__init__):  # It has nothing to share.
                return self
            raise self._not_here()
        if operator != "detach" and self._is_tracked():
            raise InvalidArgument(
                f"{self} would get no gradient through that call. Use weight.to(...) or "
                "weight.clone(), or give it weight.detach()"
            )
        return self._whole().to(self.device, self.dtype, copy=True)

    def _not_here(self) -> InvalidArgument:
        return InvalidArgument(
            f"{self} are not in this process, where that call looks for them. Give it "
            "weight.detach(), or weight.clone() if they are to get a gradient"
        )

    def _apply_as_first(self, name: str, function: Any, args: Any, kwargs: Any) -> Any:
        """What needs no whole table, or must not be given a differentiable one."""
        if name in SHAPE_QUERIES or name in _LAYOUT_QUERIES:
            if self.tables.count is None and (shape := shape_for_init(self.tables)):
                return function(torch.empty(shape, device="meta"), *args, **kwargs)
            return function(torch.empty(self._shape(), device="meta"), *args, **kwargs)
        if name in _CASTS:
            return self._cast(name, function, args, kwargs)
        if name == "data" and args:
            return self._set_data(args[0])
        if name.startswith("register_") or name == "retain_grad":
            raise InvalidArgument(f"{self} take no {name}: apply it to the rows that you look up")
        if name == "detach" and self._can_be_whole() and is_being_wrapped(self):
            raise self._not_here()
        if name in ("data", "detach"):
            if isinstance(detached := self._detached(), StandIn):
                detached._is_detached = name == "detach"
            return detached
        if self._cast_at is not None and name != "__getitem__":
            return NotImplemented
        if name == "copy_" and isinstance(args[0], StandIn) and not self._can_be_whole():
            args[0]._require_as_cast()
            self.tables.copy_rows_of(args[0].tables)
            return self
        if self.tables.source is None and not self.tables.loaded:
            return self._initialize(name, function, args, kwargs)
        if name == "copy_" and self.shared.handed_out.follows(args[0]):
            return self  # In PyTorch a state_dict() that was not copied follows the weights.
        if name == "__getitem__" and self.tables.count and _is_ids(args[0]):
            return self._rows_at(args[0])
        return NotImplemented

    def _cast(self, name: str, function: Any, args: Any, kwargs: Any) -> Any:
        """In PyTorch it is a copy, which no longer follows the training."""
        with unintercepted():
            cast = function(self, *args, **kwargs)
        if cast is self:
            return self
        if call_of(nn.Module._apply):  # It takes the weight's place.
            return self._sibling(cast, self.requires_grad)
        if name == "empty_like" and self._can_be_whole():
            return function(self._empty_whole(), *args, **kwargs)
        if self._can_be_whole() and (self._fits_a_loss() or not self._is_tracked()):
            values = _values_of(self).to(cast.device, cast.dtype, copy=True)
            return function(values, *args, **kwargs)
        if self._is_detached and name != "empty_like":
            return copy.deepcopy(self)._sibling(cast, self.requires_grad)
        self._require_as_cast()
        sibling = self._sibling(cast, self.requires_grad)
        sibling._cast_at = self.shared.changes
        return sibling

    def _require_as_cast(self) -> None:
        if self._cast_at not in (None, self.shared.changes):
            raise InvalidArgument(
                f"{self} have changed since this cast, which was too large to hold a copy of them. "
                "Cast them again, or keep a copy with copy.deepcopy(model.state_dict())"
            )

    def _rows_at(self, ids: Tensor) -> Any:
        is_view = not ids.dim() and not self._is_tracked()
        if is_view and self._can_be_whole():
            return NotImplemented
        rows = _embed(functional.embedding, ids + self._shape()[0] * (ids < 0), self)
        if is_view:
            with outside_modes():
                rows = rows.clone()
            self.shared.lent.append((rows, rows._version))
        return rows

    def _require_lent_unchanged(self) -> None:
        if any(it._version != then for it, then in self.shared.lent):
            self.shared.lent.clear()
            raise InvalidArgument(
                f"{self} are too many to edit in place. Change a clone() of weight[i], and to set "
                "rows, use worker.assign"
            )

    def _is_tracked(self) -> bool:
        return self.requires_grad and torch.is_grad_enabled()

    def _initialize(self, name: str, function: Any, args: Any, kwargs: Any) -> Any:
        recorder = InitRecorder(self.tables, self._shape())
        if name in ("__getitem__", "__setitem__") and isinstance(args[0], int):
            return function(self._starting_row(args[0]), slice(None), *args[1:])
        if "tensor" in kwargs:
            function(**{**kwargs, "tensor": recorder})
        else:
            getattr(recorder, name)(*args, **kwargs)
        return self

    def _starting_row(self, index: int) -> Tensor:
        """For scripts that set the padding's row themselves."""
        if len(self.tables.dims) != 1:
            raise InvalidArgument(f"{self} are of several tables: give their rows with values=")
        ((table, dim),) = self.tables.dims.items()
        index += (self.tables.count or 0) * (index < 0)
        ids, rows = self.tables.contents()[table]
        if index not in ids:
            ids, rows = (
                torch.cat([ids, torch.tensor([index])]),
                torch.cat([rows, torch.zeros(1, dim)]),
            )
            self.tables.hold(table, ids, rows)
        ids, rows = self.tables.held[table]
        return rows[int(torch.searchsorted(ids, index))]

    def _set_data(self, values: Tensor) -> None:
        if isinstance(values, StandIn) and values.shared is self.shared:
            values._require_as_cast()
            with unintercepted():
                self.data = values.data
            arm(self)
        else:
            self._rebind(values)

    def _rebind(self, values: Tensor) -> None:
        """As in PyTorch, the weight takes the memory of `values`, and its old memory stays."""
        shared, whole = self.shared, self._whole()
        if values.shape != whole.shape:
            raise InvalidArgument(
                f"{self} have the shape {tuple(whole.shape)}, not {tuple(values.shape)}. Resize an "
                "embedding before making the optimizer"
            )
        given = values.detach()
        if given.data_ptr() == whole.data_ptr() and given.stride() == whole.stride():
            return
        shared.handed_out.let_go()
        shared.early_views = []
        if (given.device, given.dtype) != (self.device, self.dtype):
            assert shared.whole_as_read is not None
            shared.whole_as_read = shared.whole_as_read.to(given)
            self._set_data(self._sibling(given.new_empty(0), requires_grad=False))
        shared.whole = given.contiguous()
        if shared.whole is given and type(values) is Tensor and not values.requires_grad:
            shared.handed_out.add([values], lambda: [self._whole()])

    def _detached(self) -> Tensor:
        if not self._can_be_whole():
            sibling = self._sibling(self, requires_grad=False)
            sibling._cast_at = self._cast_at
            return sibling
        with self.shared.handed_out.turn:
            whole = self._whole()
            with outside_modes():
                values = whole.to(self.device, self.dtype).detach()
            if self._cast_at is None:
                self.shared.handed_out.add([values], lambda: [self._whole()])
        return values

    def _sibling(self, empty: Tensor, requires_grad: bool) -> "StandIn":
        with unintercepted():
            sibling = StandIn(empty.detach(), requires_grad)
        sibling.shared = self.shared
        return sibling

    def _shape(self) -> torch.Size:
        return torch.Size((self.tables.count or 0, max(self.tables.dims.values(), default=0)))

    def _can_be_whole(self) -> bool:
        fits = self.shared.was_whole or self._shape().numel() <= MAX_WHOLE
        readable = self.tables.source is not None or self.tables.loaded
        return self.tables.count is not None and fits and readable

    def _fits_a_loss(self) -> bool:
        return self._can_be_whole() and self._shape().numel() <= MAX_WHOLE_IN_LOSS

    def _empty_whole(self) -> Tensor:
        return torch.empty(self._shape(), dtype=self.dtype, device=self.device)

    def _whole(self) -> Tensor:
        shared, tables = self.shared, self.tables
        if not self._can_be_whole():
            raise InvalidArgument(
                f"{self} cannot be used as one tensor. For a penalty, use the optimizer's "
                "weight_decay or the rows that you look up, and leave this parameter out. Set "
                "starting values before making the optimizer, and save with paceline.export"
            )
        with shared.handed_out.turn:
            if tables.source is not None:
                tables.source.follow_once()
            return self._kept_whole()

    @outside_modes()
    def _kept_whole(self) -> Tensor:
        shared = self.shared
        if self._cast_at is not None:
            if self._copy is None:
                self._require_as_cast()
                self._copy = self._read_whole() if shared.whole is None else shared.whole.clone()
            return self._copy
        self._find_writes_to_views()
        if shared.whole is None:
            as_read = self._read_whole()
            whole = shared.viewed
            if whole is None or (whole.device, whole.dtype) != (as_read.device, as_read.dtype):
                whole = as_read.clone()
            elif not torch.equal(whole, as_read):  # A write would spoil the graphs through it.
                whole.copy_(as_read)
            shared.viewed = shared.viewed_as_left = None
            shared.whole_as_read, shared.whole = as_read, whole
        return shared.whole

    def _read_whole(self) -> Tensor:
        rows = self.tables.fetch_many(self.tables.only, torch.arange(self._shape()[0]))
        return rows.to(self.device, self.dtype)

    def _fetch(self, ids: Packed) -> Mapping[Any, Floats]:
        if (whole := self.shared.whole) is None:
            return self.tables.fetch(ids, to_compute=True)
        return {self.tables.only: to_host([whole[torch.from_numpy(ids.keys)]])[0]}


def _values_of(weight: Tensor) -> Tensor:
    if not isinstance(weight, StandIn):
        return weight
    if _awaits_gradient(weight):
        raise InvalidArgument(
            f"{weight} get no gradient from an autograd.Function. Give it weight.clone()"
        )
    trained = weight._is_tracked()
    if trained and weight.numel() > MAX_WHOLE_IN_LOSS:
        raise InvalidArgument(
            f"{weight} are over {MAX_WHOLE_IN_LOSS} weights, too many to read in each step. For a "
            "penalty, use weight_decay or the rows that you look up. Otherwise write "
            "`weight.detach()`, or keep the table dense with convert(model, exclude=[...])"
        )
    whole = weight._whole().to(weight.device, weight.dtype).detach()
    if not trained:
        return whole
    ids = Packed.of([weight.tables.only], [np.arange(len(whole))])
    return tracked([Lookup(weight, ids)], [[whole]])[0][0]


def _awaits_gradient(weight: Tensor) -> bool:
    """From the script's own backward(), which would give one of the whole table's shape."""
    node = torch._C._current_autograd_node()
    if not isinstance(node, torch.autograd.function.FunctionCtx) or is_lookup(node):
        return False
    return any(getattr(it, "variable", None) is weight for it, _ in node.next_functions)


def _embed(function: Callable[..., Tensor], ids: Tensor, weight: Tensor, **options: Any) -> Tensor:
    if not isinstance(weight, StandIn) or len(weight.tables.dims) != 1:
        raise InvalidArgument(f"{function.__name__} needs one table: call the collection instead")
    weight._require_as_cast()
    if options.get("max_norm") is not None:
        raise InvalidArgument(MAX_NORM_ADVICE)
    padding = options.get("padding_idx")
    if padding is not None and padding < 0:
        padding += weight.tables.count or 0
    packed = pack_ids([weight.tables.only], [ids])
    (rows,) = weight.look_up(packed, padding)
    if options.get("scale_grad_by_freq"):
        rows = with_gradient_by_frequency(rows, packed.keys)
    if function is functional.embedding:
        return shaped(rows, ids)
    offsets, weights = options["offsets"], options["per_sample_weights"]
    has_last = options["include_last_offset"]
    return pooled(rows, ids, padding, options["mode"], offsets, weights, has_last)


MAX_NORM_ADVICE = (
    "max_norm rewrites rows as they are looked up, which the servers do not do. Leave it out, and "
    "write `rows.renorm(2, 0, max_norm)` on what you look up"
)


def _rebuild(empty: Tensor, requires_grad: bool, tables: Tables) -> StandIn:
    return StandIn.take_over(nn.Parameter(empty, requires_grad), tables)


def _is_ids(index: object) -> bool:
    return isinstance(index, Tensor) and index.dtype in (torch.int32, torch.int64)
