"""Keeps a preview out of all copies of the parameters that hold it."""

from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

from torch import Tensor, nn

from paceline.torch._dense import Parameters
from paceline.torch._transfer import Floats, shaped_like

_COPYING = "__deepcopy__", "__reduce_ex__"
ReadSaved = Callable[[Collection[str]], Mapping[Any, Floats]]


class Preview:
    """Copies get saved values. The parameters stay as they are, since autograd may need them."""

    def __init__(self, parameters: Parameters) -> None:
        self._parameters = parameters
        self._read: ReadSaved | None = None
        self._shown: dict[str, Tensor] = {}
        self._saved: dict[int, Tensor] = {}

    def __bool__(self) -> bool:
        return self._read is not None

    def begin(self, read: ReadSaved) -> None:
        """It sets attributes, since a parameter of another class would be compiled anew."""
        self.end()
        self._read = read
        self._shown = {name: self._parameters.all[name] for name in self._parameters.moving}
        for parameter in self._shown.values():
            for method in _COPYING:
                vars(parameter)[method] = partial(self._copy, parameter, method)

    def end(self) -> None:
        for parameter in self._shown.values():
            for method in _COPYING:
                vars(parameter).pop(method, None)
        self._read, self._shown, self._saved = None, {}, {}

    @property
    def saved(self) -> Mapping[int, Tensor]:
        """What copies have been given, by the parameter's id."""
        return self._saved

    def hide(self, module: nn.Module, state: Any, prefix: str, _: object) -> None:
        """A hook that follows state_dict()."""
        own = module.named_parameters(prefix[:-1], False, remove_duplicate=False) if self else ()
        for key, parameter in own:
            if _COPYING[0] in vars(parameter) and state.get(key, parameter) is not parameter:
                state[key] = self._saved_value(parameter)

    def _copy(self, parameter: Any, method: str, argument: Any) -> Any:
        copy = type(parameter)(self._saved_value(parameter), parameter.requires_grad)
        if method == "__deepcopy__":
            return copy
        vars(copy).update({key: it for key, it in vars(parameter).items() if key not in _COPYING})
        return copy.__reduce_ex__(argument)

    def _saved_value(self, parameter: Tensor) -> Tensor:
        """All are read together, so that they are of one version."""
        assert self._read is not None
        if not self._saved:
            read, shown = self._read(self._shown), list(self._shown.values())
            values = shaped_like([read[name] for name in self._shown], shown)
            self._saved = dict(zip(map(id, shown), values, strict=True))
        return self._saved[id(parameter)].clone()
