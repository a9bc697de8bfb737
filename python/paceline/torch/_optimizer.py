"""The optimizer that sends a model's gradients to the servers."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

import paceline
from paceline._table import Queries
from paceline._worker import Reduce
from paceline.torch._embeddings import Collection
from paceline.torch._translate import require_unstepped, translate


class _Rows(NamedTuple):
    """Rows that are trained in the current step."""

    table: str
    ids: Tensor
    values: Tensor


class Optimizer(torch.optim.Optimizer):
    """Stands in for a torch.optim.SGD, Adagrad or Adam, whose formula the servers then run.

    Each parameter becomes a dense table under its name in the model, and starts from the values of
    the first worker to get here. The model's embedding collections become sparse tables.
    `reduction` says whether the loss is a mean or a sum over the batch. Learning-rate schedulers
    work on it.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        model: nn.Module,
        worker: paceline.Worker,
        *,
        reduction: Reduce = "mean",
        age_aware: bool = True,
    ) -> None:
        require_unstepped(optimizer)
        super().__init__(optimizer.param_groups, optimizer.defaults)
        self.worker = worker
        self.clock = 0  # Of the latest step.
        self.ticket: paceline.Ticket | None = None  # Of the latest push.
        self._kind, self._reduction, self._age_aware = type(optimizer), reduction, age_aware
        self._rates = [float(group.get("initial_lr", group["lr"])) for group in self.param_groups]
        self._rules = self._translate_groups()
        self._observer: paceline.Observer | None = None
        self._step: paceline.Step | None = None
        self._rows: list[_Rows] = []
        self._examples, self._loss = 0, 0.0
        self._dense = self._declare(model)
        self._loaded = self._edit_counts()

    def steps(
        self,
        batches: Iterable[Any] | paceline.Pass,
        *,
        micro_batches: int | None = None,
        prefetch: Callable[[Any], Mapping[str, Tensor]] | None = None,
        catch_up: bool = True,
        timeout: float | None = None,
    ) -> Iterator[Any]:
        """Yields each batch, with the model's parameters freshly read. See Worker.steps.

        `prefetch` maps a batch to its ids by table name. When the loop ends, the model holds the
        job's latest parameters.
        """
        ahead = None if prefetch is None else lambda batch: self._queries(prefetch(batch))
        steps = self.worker.steps(
            batches, micro_batches=micro_batches, prefetch=ahead, catch_up=catch_up, timeout=timeout
        )
        try:
            for step, batch in steps:
                self._begin(step, timeout)
                yield batch
        finally:
            self._end_step()
        self.refresh(timeout)

    def backward(self, loss: Tensor, examples: int) -> None:
        """Use for loss.backward(), so that each batch or micro-batch weighs as its examples do."""
        total = loss * examples if self._reduction == "mean" else loss
        torch.autograd.backward(total)
        self._examples += examples
        self._loss += total.item()

    def step(self, closure: None = None, *, cursor: bytes | None = None) -> None:  # type: ignore[override]
        """Pushes the gradients and ends the step. After a plain backward, all steps weigh alike."""
        if closure is not None:
            raise paceline.InvalidArgument(
                "a closure is not supported: compute the loss in the loop"
            )
        if self._step is None:
            raise paceline.Error(
                "call step() once for each batch of `for batch in optimizer.steps(...)`"
            )
        mean_loss = self._loss / self._examples if self._examples else math.nan
        self.ticket = self._step.push(
            self._gradients(),
            examples=self._examples or 1,
            cursor=cursor,
            lr_scale=self._lr_scale(),
            loss=mean_loss if math.isfinite(mean_loss) else None,
        )
        self._end_step()

    def zero_grad(self, set_to_none: bool = True) -> None:
        super().zero_grad(set_to_none)
        self._examples, self._loss = 0, 0.0

    def refresh(self, timeout: float | None = None) -> None:
        """Loads the job's latest parameters into the model, also after the worker has left."""
        self._load(self._read(dict.fromkeys(self._dense), timeout))

    def _translate_groups(self) -> list[Any]:
        groups = zip(self.param_groups, self._rates, strict=True)
        return [translate(self._kind, group, lr, self._age_aware) for group, lr in groups]

    def _declare(self, model: nn.Module) -> dict[str, Tensor]:
        """Declares every table, and gives the dense ones' parameters."""
        names = {parameter: name for name, parameter in model.named_parameters()}
        groups = {
            parameter: index
            for index, group in enumerate(self.param_groups)
            for parameter in group["params"]
        }
        if any(parameter not in names for parameter in groups):
            raise paceline.InvalidArgument("the optimizer has a parameter that the model lacks")
        dense = {names[parameter]: parameter for parameter in groups if parameter.numel()}
        for name, parameter in dense.items():
            if parameter.is_complex():
                raise paceline.InvalidArgument(f"{name} is complex, but tables hold real numbers")
            rule, size, start = (
                self._rules[groups[parameter]],
                parameter.numel(),
                _to_numpy(parameter),
            )
            self.worker.dense(name, size, optimizer=rule, values=start, reduce=self._reduction)
        for module in model.modules():
            if isinstance(module, Collection):
                self._declare_collection(module, groups.get(module.weight))
        return dense

    def _declare_collection(self, collection: Collection, group: int | None) -> None:
        for name, dim in collection.dims.items():
            self.worker.sparse(
                name,
                dim,
                optimizer=collection.optimizer or self._rules[group or 0],
                init=collection.init,
                reduce=self._reduction,
                expire_after=collection.expire_after,
            )
        if group is None and collection.optimizer:
            group = 0
        collection.fetch = partial(self._fetch, collection.weight, group)

    def _begin(self, step: paceline.Step, timeout: float | None) -> None:
        self._end_step()
        for name, edits in self._edit_counts().items():
            if edits != self._loaded[name]:
                raise paceline.InvalidArgument(
                    f"{name} was changed in this process, which the servers do not see: set "
                    "weights before making the optimizer, or discard the change with refresh()"
                )
        self._step, self.clock = step, step.clock
        self.zero_grad()
        self.refresh(timeout)

    def _end_step(self) -> None:
        lent = {rows.values for rows in self._rows}
        for group in self.param_groups if lent else ():
            group["params"] = [each for each in group["params"] if each not in lent]
        self._step, self._rows = None, []

    def _edit_counts(self) -> dict[str, int]:
        return {name: parameter._version for name, parameter in self._dense.items()}

    def _read(self, queries: Queries, timeout: float | None = None) -> paceline.Read:
        if self._step is not None:
            return self._step.read(queries, timeout=timeout)
        self._observer = self._observer or paceline.observe(self.worker.job)
        return self._observer.read(queries, timeout=timeout)

    def _load(self, read: paceline.Read) -> None:
        with torch.no_grad():
            for name, parameter in self._dense.items():
                parameter.copy_(torch.from_numpy(read[name]).view_as(parameter))
        self._loaded = self._edit_counts()

    def _fetch(
        self, weight: Tensor, group: int | None, ids: dict[str, Tensor]
    ) -> dict[str, Tensor]:
        """Trained rows join their group for the step, where a GradScaler or a clip finds them."""
        read = self._read(self._queries(ids))
        rows = {
            name: torch.from_numpy(read[name]).to(keys.device, weight.dtype)
            for name, keys in ids.items()
        }
        training = self._step is not None and torch.is_grad_enabled()
        if training and weight.requires_grad and group is not None:
            self._rows += [_Rows(name, ids[name], rows[name].requires_grad_()) for name in ids]
            self.param_groups[group]["params"] += rows.values()
        return rows

    @staticmethod
    def _queries(ids: Mapping[str, Tensor]) -> Queries:
        return {name: keys.cpu().numpy() for name, keys in ids.items()}

    def _gradients(self) -> dict[str, Any]:
        updates: dict[str, Any] = {
            name: _to_numpy(parameter.grad.to_dense())
            for name, parameter in self._dense.items()
            if parameter.grad is not None
        }
        ids, gradients = defaultdict(list), defaultdict(list)
        for name, keys, rows in self._rows:
            if rows.grad is not None:
                ids[name].append(keys.long())
                gradients[name].append(rows.grad)
        for name in ids:
            updates[name] = _join(ids[name]).cpu().numpy(), _to_numpy(_join(gradients[name]))
        return updates

    def _lr_scale(self) -> float:
        require_unstepped(self)
        if len(self.param_groups) != len(self._rules):
            raise paceline.InvalidArgument(
                "a parameter group was added: give the optimizer all groups at first, and freeze "
                "those that start later"
            )
        if self._translate_groups() != self._rules:
            raise paceline.InvalidArgument(
                "of an optimizer's options, only lr may change in training"
            )
        rates = list(
            zip((float(group["lr"]) for group in self.param_groups), self._rates, strict=True)
        )
        if any(now and not first for now, first in rates):
            raise paceline.InvalidArgument(
                "an lr that started at 0 cannot be scaled up: make the optimizer with its full lr"
            )
        scales = [now / first for now, first in rates if first]
        if not all(math.isclose(scale, scales[0]) for scale in scales):
            raise paceline.InvalidArgument(
                "a schedule must scale every group's lr by the same factor"
            )
        return scales[0] if scales else 1.0


def _join(parts: list[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(parts)


def _to_numpy(values: Tensor) -> NDArray[np.float32]:
    return values.detach().to("cpu", torch.float32).numpy()
