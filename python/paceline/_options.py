"""Optimizers and initializers. The servers run both."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any, ClassVar

from paceline import _convert, _native

_OPTIMIZERS: dict[str, type["Optimizer"]] = {}


@dataclass(frozen=True)
class Optimizer:
    """What all optimizers take.

    weight_decay adds that much of each pushed row's weights to its gradient. A positive clip clamps
    each element of a round's gradient. age_aware damps the rate when gradients come from old reads.
    """

    _NAME: ClassVar[str]
    weight_decay: float = field(default=0.0, kw_only=True)
    clip: float = field(default=0.0, kw_only=True)
    age_aware: bool = field(default=True, kw_only=True)

    def __init_subclass__(cls) -> None:
        if cls.__module__ == __name__:  # A user's subclass goes by the name of its parent.
            cls._NAME = cls.__name__
            _OPTIMIZERS[cls._NAME] = cls

    def _named(self) -> tuple[str, dict[str, float]]:
        """The name and options by which the library knows it."""
        options = {each.name: getattr(self, each.name) for each in fields(_OPTIMIZERS[self._NAME])}
        del options["age_aware"]
        if "betas" in options:
            options["beta1"], options["beta2"] = options.pop("betas")
        return self._NAME, {
            name: float(value) if isinstance(value, bool) else _convert.real(name, value)
            for name, value in options.items()
        }

    @staticmethod
    def _from_named(name: str, options: Mapping[str, float], age_aware: bool) -> "Optimizer | None":
        """The reverse of _named. None for a table whose pushes are added."""
        if name == "Add":
            return None
        if name == "Mean":
            return Mean()
        kind = _OPTIMIZERS[name]
        casts: dict[str, Any] = {
            each.name: each.type for each in fields(kind) if each.type in (bool, int)
        }
        values: dict[str, Any] = {
            option: casts.get(option, float)(value) for option, value in options.items()
        }
        if "beta1" in values:
            values["betas"] = values.pop("beta1"), values.pop("beta2")
        return kind(**values, age_aware=age_aware)

    def _describe(self, options: _native.TableOptions) -> None:
        name, numbers = self._named()
        options.weight_decay, options.clip = numbers.pop("weight_decay"), numbers.pop("clip")
        kind = ["Add", "SGD", "Adagrad", "RowWiseAdagrad", "Adam", "FTRL"].index(name)
        options.optimizer = _native.Optimizer(kind, **numbers)
        options.age_aware = options.age_aware and bool(self.age_aware)


@dataclass(frozen=True)
class Mean(Optimizer):
    """For a dense table of statistics. Push values times examples, and it holds their mean."""

    def _named(self) -> tuple[str, dict[str, float]]:
        name, options = super()._named()
        return name, {option: value for option, value in options.items() if value}


@dataclass(frozen=True)
class SGD(Optimizer):
    """As torch.optim.SGD. In a sparse table it touches only the rows that were pushed."""

    lr: float = 0.01
    momentum: float = field(default=0.0, kw_only=True)
    dampening: float = field(default=0.0, kw_only=True)
    nesterov: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class Adagrad(Optimizer):
    """As torch.optim.Adagrad.

    summed_accumulator is an initial accumulator for the gradient of the summed loss. It needs no
    change with the size of the batch or the fleet, whatever the table's `reduce`.
    """

    lr: float = 0.01
    eps: float = field(default=1e-10, kw_only=True)
    initial_accumulator_value: float = field(default=0.0, kw_only=True)
    lr_decay: float = field(default=0.0, kw_only=True)
    summed_accumulator: float = field(default=0.0, kw_only=True)


@dataclass(frozen=True)
class RowWiseAdagrad(Adagrad):
    """Adagrad with one accumulator a row, which grows by the mean square of the row's gradient."""


@dataclass(frozen=True)
class WhitenedAdagrad(Adagrad):
    """RowWiseAdagrad on gradients whose directions are evened out over the table's rows.

    It is for sparse tables. Each shard keeps the second moments of its own rows' gradients.
    """


@dataclass(frozen=True)
class Adam(Optimizer):
    """As torch.optim.Adam. In a sparse table it is SparseAdam, and only pushed rows move.

    raw is the share of the newest gradient that is mixed into the momentum for each step.
    """

    lr: float = 0.001
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8
    amsgrad: bool = field(default=False, kw_only=True)
    raw: float = field(default=0.0, kw_only=True)


@dataclass(frozen=True)
class AdamW(Adam):
    """As torch.optim.AdamW, whose weight_decay shrinks the weights and spares the gradient."""

    weight_decay: float = field(default=0.01, kw_only=True)


@dataclass(frozen=True)
class Shampoo(Optimizer):
    """As paceline.torch.Shampoo, for a dense table with a shape. All but a matrix get Adam."""

    lr: float = 0.001
    betas: tuple[float, float] = (0.9, 0.99)
    block: int = 128
    eps: float = field(default=1e-8, kw_only=True)
    raw: float = field(default=0.0, kw_only=True)


@dataclass(frozen=True)
class KLShampoo(Shampoo):
    """As paceline.torch.KLShampoo, for the tables that Shampoo takes."""


@dataclass(frozen=True)
class SparseAdam(Optimizer):
    """As torch.optim.SparseAdam, for sparse tables."""

    lr: float = 0.001
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8


@dataclass(frozen=True)
class RMSprop(Optimizer):
    """As torch.optim.RMSprop. In a sparse table it touches only the rows that were pushed."""

    lr: float = 0.01
    alpha: float = field(default=0.99, kw_only=True)
    eps: float = field(default=1e-8, kw_only=True)
    momentum: float = field(default=0.0, kw_only=True)
    centered: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class FTRL(Optimizer):
    """FTRL-Proximal (McMahan et al., 2013), with lr as its alpha."""

    lr: float = 0.05
    beta: float = 1.0
    l1: float = 0.0
    l2: float = 0.0


@dataclass(frozen=True)
class Initializer:
    """The value of a weight that no push has touched: a pure function of seed, table and key."""

    _KIND: ClassVar[int]

    def _describe(self, options: _native.TableOptions) -> None:
        numbers = {
            name: _convert.count(name, value) if name == "seed" else _convert.real(name, value)
            for name, value in vars(self).items()
        }
        options.init = _native.Initializer(self._KIND, **numbers)


@dataclass(frozen=True)
class Constant(Initializer):
    _KIND = 0
    value: float = 0.0


@dataclass(frozen=True)
class Normal(Initializer):
    _KIND = 1
    std: float = 1.0
    seed: int = 0
    mean: float = field(default=0.0, kw_only=True)

    def _describe(self, options: _native.TableOptions) -> None:
        super()._describe(options)
        if self.mean:  # Callers of 0.1.0 may leave anything in `value`, so a mean has its own kind.
            options.init.kind, options.init.value = 3, _convert.real("mean", self.mean)


@dataclass(frozen=True)
class Uniform(Initializer):
    _KIND = 2
    low: float = 0.0
    high: float = 1.0
    seed: int = 0
