"""Knows which threads are calling a model, or parts of it."""

import inspect
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn

from paceline._errors import Error
from paceline.torch.model.link import Hook, Link, parts_of
from paceline.torch.tables.intercept import uncompiled

_SECONDS_BETWEEN_LOOKS = 0.1  # Ctrl-C may come before a call has announced its end.


@dataclass
class _Call:
    """A thread's outermost one."""

    of: object
    takes_guests: bool = False  # Of a block.
    is_guest: bool = False

    def may_await(self, module: nn.Module) -> bool:
        """Whether it may have handed that module's call to another thread."""
        if not isinstance(self.of, nn.Module):
            return self.takes_guests
        return self.of is not module and any(it is module for it in self.of.modules())


def _methods_with_weights(module: nn.Module) -> list[str]:
    """Those of the script's own that name one of its weights, buffers, parts or properties."""
    own = {*module._parameters, *module._buffers, *module._modules}
    members = {name: it for kind in type(module).__mro__[::-1] for name, it in vars(kind).items()}
    own |= {name for name, it in members.items() if isinstance(it, property)}
    return [
        name
        for name, it in members.items()
        if inspect.isfunction(it)
        if not (hasattr(nn.Module, name) or name.startswith("__"))
        if _is_of_script(it) and own & _names_in(inspect.unwrap(it))
    ]


def _is_of_script(function: Callable[..., Any]) -> bool:
    return not str(function.__module__).startswith(("torch.", "paceline."))


def _names_in(function: Any) -> set[str]:
    code = getattr(function, "__code__", function)
    if not inspect.iscode(code):
        return set()
    return set(code.co_names).union(*map(_names_in, code.co_consts))


class Calls:
    """`begin` runs under a lock before a thread's outermost call of a module or block.

    It is told whether that call would be the only one, and returns False to wait for the others.
    `end` runs under the lock when no call is left. A call that another one may be waiting for is
    its guest, and shares its version without `begin`.
    """

    def __init__(self, begin: Callable[[object, bool], bool], end: Callable[[], None]) -> None:
        self._begin, self._end = begin, end
        self.is_closed = False  # No newer version will come, and `begin` raises.
        self._by_thread: dict[int | None, _Call] = {}
        self._changed = threading.Condition()
        self._beginner: int | None = None  # The thread in `begin`, which may run a module's code.

    def watch(self, model: nn.Module, link: Link) -> None:
        """Hooks would not do, since PyTorch runs none after Ctrl-C."""
        for module in (model, *parts_of(model)):
            wrapper = self._call if module is model else self._call_part
            link.wrap(module, "_call_impl", wrapper)
            if module._compiled_call_impl is not None:  # It has the method that is not wrapped.
                link.wrap(module, "_compiled_call_impl", wrapper)
            forward = inspect.getattr_static(type(module), "forward")
            if inspect.isfunction(forward) and (module is model or _is_of_script(forward)):
                link.wrap(module, "forward", self._call_part)
            for name in _methods_with_weights(module):
                link.wrap(module, name, self._call_method)
        link.keep(model.register_forward_pre_hook(Hook(self._require_call), prepend=True))

    @contextmanager
    def block(self) -> Iterator[None]:
        thread = self._idle_thread()
        try:
            self._enter(thread, self)
            yield
        finally:
            if self._by_thread.pop(thread, None):
                self._announce_end()

    @contextmanager
    def with_guests(self, awaits_them: bool) -> Iterator[None]:
        """Within block(). Other threads' calls share its version meanwhile."""
        call = self._by_thread[threading.get_ident()]
        if call.of is not self or call.takes_guests:
            yield
            return
        try:
            with self._changed:
                call.takes_guests = True
                self._changed.notify_all()
            yield
        finally:
            with self._changed:
                call.takes_guests = False
                while awaits_them and len(self._by_thread) > 1:
                    self._changed.wait(_SECONDS_BETWEEN_LOOKS)

    def outermost(self) -> _Call | None:
        """This thread's."""
        return self._by_thread.get(threading.get_ident())

    def has_open_block(self) -> bool:
        """Whether any thread's call would now be a guest."""
        return any(call.takes_guests for call in list(self._by_thread.values()))

    def _call(self, module: nn.Module, method: Any, /, *args: Any, **kwargs: Any) -> Any:
        """As block(), but that Ctrl-C cannot come between the call's end and the pop()."""
        thread = self._idle_thread()
        try:
            self._enter(thread, module)
            return method(*args, **kwargs)
        finally:
            if self._by_thread.pop(thread, None):
                self._announce_end()

    def _call_part(self, module: nn.Module, method: Any, /, *args: Any, **kwargs: Any) -> Any:
        if torch.compiler.is_compiling() or self.outermost():  # A compiled model stays one graph.
            return method(*args, **kwargs)
        return self._call(module, method, *args, **kwargs)

    def _call_method(self, module: nn.Module, method: Any, /, *args: Any, **kwargs: Any) -> Any:
        """It begins at the newest version, but holds none, since it may serve for ever."""
        if not torch.compiler.is_compiling() and not self.is_closed and self._is_idle():
            self._call(module, lambda: None)
        return method(*args, **kwargs)

    def _is_idle(self) -> bool:
        return not self._by_thread and self._beginner != threading.get_ident()

    def _require_call(self, *_: object) -> None:
        if self.outermost() is None:
            raise Error(
                "a shallow copy of a served model, or a GraphModule in a compiled function, would "
                "use old weights. Call it in `with reader.snapshot():`, where reader is what "
                "attach or follow gave"
            )

    @uncompiled
    def _idle_thread(self) -> int | None:
        """This one, unless it is in a call already."""
        return None if self.outermost() else threading.get_ident()

    @uncompiled
    def _enter(self, thread: int | None, of: object) -> None:
        if thread is None:
            return
        with self._changed:
            while not ((is_guest := self._is_guest(of)) or self._try_to_begin(of)):
                self._changed.wait(_SECONDS_BETWEEN_LOOKS)
            self._by_thread[thread] = _Call(of, is_guest=is_guest)
        torch.clear_autocast_cache()  # Another thread may have loaded since this one's casts.

    def _is_guest(self, of: object) -> bool:
        calls = list(self._by_thread.values())  # They end without the lock.
        return isinstance(of, nn.Module) and any(call.may_await(of) for call in calls)

    def _try_to_begin(self, of: object) -> bool:
        if is_alone := not self._by_thread:
            self._end()  # The last call may not have announced its end.
        try:
            self._beginner = threading.get_ident()
            return self._begin(of, is_alone)
        finally:
            self._beginner = None

    @uncompiled
    def _announce_end(self) -> None:
        with self._changed:
            if not self._by_thread:
                self._end()
            self._changed.notify_all()
