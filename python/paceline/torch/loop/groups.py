"""Follows an optimizer's parameter groups, and says at what rate each table is trained."""

import logging
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.optim import SparseAdam

import paceline
from paceline._errors import InvalidArgument
from paceline._options import Optimizer
from paceline.torch.loop.translate import (
    for_rows_or_scalar,
    has_state,
    momentum_of,
    rate_of,
    translate,
    tuned,
    what_moves_other_rows,
)
from paceline.torch.model.layout import Layout
from paceline.torch.tables.intercept import plain

_BASE = "paceline_base_rate"
Options = list[dict[str, Any]]


@dataclass(eq=False)
class Group:
    options: dict[str, Any]  # One of param_groups.
    owner: torch.optim.Optimizer
    first: Optimizer  # Its formula before any schedule.


@dataclass
class _Trained:
    group: Group
    base_rate: float  # What the group's rate is when the table's needs no scaling.
    momentum: float | None  # As declared.
    has_own_optimizer: bool


class Groups:
    def __init__(
        self,
        optimizers: Sequence[torch.optim.Optimizer],
        layout: Layout,
        age_aware: bool,
        clip: float,
        summed_accumulator: float,
    ) -> None:
        if summed_accumulator and torch.optim.Adagrad not in map(type, optimizers):
            raise InvalidArgument(
                "summed_accumulator is for torch.optim.Adagrad. A table with an optimizer of its "
                "own takes it there, as in paceline.Adagrad(0.25, summed_accumulator=0.2)"
            )
        self._for_adagrad = {"summed_accumulator": summed_accumulator}
        self._optimizers, self._extras = optimizers, {"age_aware": age_aware, "clip": clip}
        self._layout, self._weights = layout, {**layout.parameters, **layout.tables}
        # The job has no table for a parameter that is empty or of integers.
        self._known = set(map(id, [*layout.model.parameters(), *self._weights.values()]))
        self._groups: list[Group] = []
        self._group_of: dict[int, Group] = {}
        self._tables: dict[str, _Trained] = {}
        self._unaccepted: dict[str, str] = {}  # Errors for tables that are frozen so far.
        self._members: list[list[int]] = []  # The ids of each group and its parameters.
        self.expects_zeros = False  # The script has called zero_grad(set_to_none=False).
        self._stepped: set[str] = set()  # The tables that would then keep a gradient in PyTorch.
        self.scan()

    def scan(self) -> bool:
        """True if groups or their parameters have changed since the last call."""
        listed = [(it, group) for it in self._optimizers for group in it.param_groups]
        members = [[id(options), *map(id, options["params"])] for _, options in listed]
        if members == self._members:
            return False
        known = {id(group.options): group for group in self._groups}
        self._groups = [known.get(id(it)) or self._group(owner, it) for owner, it in listed]
        self._group_of = {id(it): group for group in self._groups for it in group.options["params"]}
        if len(self._group_of) != sum(len(options["params"]) for _, options in listed):
            raise InvalidArgument("a parameter is in two groups or optimizers: leave it in one")
        self._members = members
        return True

    def forget_scan(self) -> None:
        self._members = []

    def has(self, weight: Tensor) -> bool:
        return id(weight) in self._group_of

    def sign_of(self, table: str) -> int:
        """The servers only minimise."""
        return -1 if self._tables[table].group.options.get("maximize") else 1

    def has_state(self) -> bool:
        return any(has_state(group.first) for group in self._groups)

    def trained(self) -> set[str]:
        return {name for name, weight in self._weights.items() if self.has(weight)}

    def rule_of(
        self, name: str, weight: Tensor, stored: paceline.TableInfo | None
    ) -> Optimizer | None:
        """None if the table will do as it is. Each push sets the rate and the momentum anyway."""
        group, is_dense = self._group_of.get(id(weight)), name in self._layout.parameters
        if group is None and stored is not None:
            return None
        # A weight that is in no group gets the formula of one that it may yet be added to.
        fitting = (it for it in self._groups if not is_dense or type(it.owner) is not SparseAdam)
        group = group or next(fitting, None)
        rule: Optimizer = paceline.SGD() if group is None else group.first
        with plain():
            rule = rule if is_dense and weight.dim() else for_rows_or_scalar(rule)
        if stored is None:
            return rule
        return tuned(rule, rate_of(stored.optimizer), momentum_of(stored.optimizer))

    def check(self) -> None:
        """Refuses what the servers would not train as PyTorch does."""
        if not self._group_of.keys() <= self._known:
            raise InvalidArgument(
                "the optimizer has a parameter that the model lacks, or lacked at first. Call "
                "convert before making the optimizer, and pass several modules as an nn.ModuleDict"
            )
        for name, weight in self._weights.items():
            _require_no_optimizer_in_backward(name, weight)
        for name, weight in self._layout.tables.items():
            self._check_table(name, weight)

    def require_no_zeros(self, tables: set[str]) -> None:
        """For a step with gradients of these tables. The servers pass over the others."""
        self._stepped = self._stepped | tables if self.expects_zeros else tables
        for name in sorted(self._stepped - tables - self._layout.tables.keys()):
            group = self._group_of.get(id(self._weights[name]))
            if cause := group and what_moves_other_rows(group.first):
                raise InvalidArgument(
                    f"this step has no gradient for {name}. After zero_grad(set_to_none=False), "
                    f"{cause} would move it in PyTorch, and does not here. Call zero_grad() to "
                    "leave it alone, or add 0 * parameter.sum() to the loss to move it"
                )

    def _check_table(self, name: str, weight: Tensor) -> None:
        group, conversion = self._group_of.get(id(weight)), self._layout.conversions[name]
        own, clip = conversion.optimizer, self._extras["clip"]
        if own is not None and clip and not getattr(own, "clip", 0):
            raise InvalidArgument(
                f"clip_value does not reach {name}, which has an optimizer of its own. Give "
                f"that one clip={clip}"
            )
        cause = group and what_moves_other_rows(group.first)
        if cause and not conversion.sparse_updates and own is None:
            module = name.removesuffix("weight").removesuffix(".")
            self._unaccepted[name] = (
                f"with {cause}, PyTorch changes rows of {name} that a batch does not use, and "
                "the servers do not. Accept that with convert(model, sparse_updates=True), or "
                f"keep the table dense with convert(model, exclude=['{module}'])"
            )
            if weight.requires_grad:
                raise InvalidArgument(self._unaccepted[name])

    def adopt_tables_with_own_optimizers(self) -> None:
        """Their rate follows the first group's, unless the script has put them in another."""
        for name, weight in self._layout.tables.items():
            if self._layout.conversions[name].optimizer is not None and not self.has(weight):
                self._optimizers[0].param_groups[0]["params"].append(weight)
                self.scan()

    def bind(self, stored: Mapping[str, paceline.TableInfo]) -> None:
        for name, weight in self._weights.items():
            if (group := self._group_of.get(id(weight))) is None:
                continue
            if name in self._tables:
                self._move(name, group)
                continue
            conversion = self._layout.conversions.get(name)
            own = conversion is not None and conversion.optimizer is not None
            table, first = stored[name], rate_of(group.first)
            # A script that names the declared rate follows `paceline lr`. Another gets its own.
            base = first if own or first == rate_of(table.optimizer) else table.lr
            self._tables[name] = _Trained(group, base, momentum_of(table.optimizer), own)

    def show_job_rates(self, stored: Mapping[str, paceline.TableInfo]) -> None:
        """Puts a rate that `paceline lr` has set into param_groups."""
        if gone := [name for name in self._tables if name not in stored]:
            raise InvalidArgument(
                f"the job no longer has the tables {gone}: they were dropped, or it was rolled "
                "back to before them. Start again with a fresh model and optimizer"
            )
        for group in self._groups:
            tables = {
                name: table
                for name, table in self._tables.items()
                if table.group is group and not table.has_own_optimizer and table.base_rate
            }
            factors = [stored[name].lr / table.base_rate for name, table in tables.items()]
            if all(factor == 1 for factor in factors):
                continue
            alike = all(math.isclose(factor, factors[0]) for factor in factors)
            if "initial_lr" in group.options or not alike or not factors[0]:
                logging.getLogger("paceline").warning(
                    "`paceline lr` multiplies the rates that param_groups shows by %s",
                    ", ".join(sorted({f"{factor:g}" for factor in factors})),
                )
                continue
            group.options["lr"] = float(f"{group.options['lr'] * factors[0]:.15g}")
            for name, table in self._tables.items():
                if table.group is group:
                    table.base_rate = (
                        stored[name].lr if name in tables else table.base_rate * factors[0]
                    )

    def with_bases(self, options: Options) -> Options:
        """The groups' options for saving, with what `paceline lr` had made their rates mean."""
        return [it | {_BASE: base} for it, base in zip(options, self._bases(), strict=True)]

    def at_job_rates(self, saved: Options) -> Options:
        """Those options, with any change that `paceline lr` has made since."""
        saved = [dict(options) for options in saved]
        for options, base in zip(saved, self._bases(), strict=False):
            if (then := options.pop(_BASE, None)) and base and then != base:
                options["lr"] = options["lr"] * base / then
        return saved

    def tunings(self, tables: Iterable[str]) -> tuple[dict[str, float], dict[str, float]]:
        """The lr_scale and the momentum of a push to these tables."""
        now = {group: self._tuning(group) for group in self._groups}
        scales, momenta = {}, {}
        for name in tables:
            if name in self._unaccepted:
                raise InvalidArgument(self._unaccepted[name])
            table = self._tables[name]
            rate, momentum = now[table.group]
            if rate != table.base_rate and table.base_rate:
                scales[name] = rate / table.base_rate
            if momentum != table.momentum and momentum is not None and not table.has_own_optimizer:
                momenta[name] = momentum
        return scales, momenta

    def _bases(self) -> list[float | None]:
        tables = (it for it in self._tables.values() if not it.has_own_optimizer)
        bases = {id(table.group.options): table.base_rate for table in tables}
        return [bases.get(id(options)) for it in self._optimizers for options in it.param_groups]

    def _move(self, name: str, group: Group) -> None:
        table = self._tables[name]
        before, after = table.group.first, group.first
        if tuned(before, rate_of(after), momentum_of(after)) != after:
            raise InvalidArgument(
                f"{name} began with {before} and is now in a group with {after}, but only lr and "
                "a momentum above 0 may change"
            )
        table.group = group

    def _tuning(self, group: Group) -> tuple[float, float | None]:
        rule = self._translate(group.owner, group.options)
        rate, momentum = rate_of(rule), momentum_of(rule)
        if tuned(group.first, rate, momentum) != rule:
            raise InvalidArgument(
                f"the optimizer began as {group.first} and is now {rule}, but only lr and a "
                "momentum above 0 may change. For OneCycleLR, give the optimizer a momentum"
            )
        return rate, momentum

    def _translate(self, owner: torch.optim.Optimizer, options: dict[str, Any]) -> Optimizer:
        own = self._for_adagrad if type(owner) is torch.optim.Adagrad else {}
        return translate(owner, options, self._extras | own)

    def _group(self, owner: torch.optim.Optimizer, options: dict[str, Any]) -> Group:
        rule = self._translate(owner, options)
        # A rate of 0 could not be scaled up.
        rate = float(options.get("initial_lr", options["lr"])) or 1.0
        return Group(options, owner, tuned(rule, rate, options.get("max_momentum")))


def _require_no_optimizer_in_backward(name: str, weight: Tensor) -> None:
    if vars(weight).get("_in_backward_optimizers"):
        raise InvalidArgument(
            f"{name} has an optimizer from apply_optimizer_in_backward, which would see only this "
            "worker's gradient. Leave that call out. Give the rows their optimizer as in "
            "convert(model, optimizer=paceline.SGD(lr=1)), or pass Optimizer a list of optimizers"
        )
