"""Finds weights that a script has loaded before convert(), or written since, by their bytes."""

import zlib
from collections.abc import Mapping
from typing import NamedTuple

import torch
from torch import Tensor, nn

from paceline.torch.tables.early_loads import early_loads_of, plain_parameters, stop_hearing
from paceline.torch.tables.generators import generator_states
from paceline.torch.tables.warm_start import checksum_of_tensors

_SEEN = "_paceline_seen"  # On a module: the type and checksum of each parameter at convert().
_GENERATORS = "_paceline_generators"  # And generator_states() then.
_NO_INPUTS = 0  # Of values that were not drawn.


class Written(NamedTuple):
    """Of a parameter, as its model meets a job."""

    checksum: int
    # None if no write was seen. Otherwise a digest of all that an initializer goes by.
    inputs: int | None

    def is_lost_to(self, start: "Written") -> bool:
        """A script that initialises with no seed writes other values in each launch."""
        is_other = self.inputs is not None and self.checksum != start.checksum
        return is_other and (self.inputs == _NO_INPUTS or start.inputs in (None, self.inputs))


def watch_writes(model: nn.Module) -> None:
    states = sorted(generator_states())
    for module in model.modules():
        if _SEEN not in vars(module):
            stop_hearing(module)
            vars(module)[_GENERATORS] = states
            plain = plain_parameters(module).items()
            vars(module)[_SEEN] = {key: (it.dtype, checksum_of_tensors(it)) for key, it in plain}


def end_watch(model: nn.Module) -> None:
    """From now on a job writes its weights."""
    for module in model.modules():
        stop_hearing(module, forget=True)
        vars(module)[_SEEN] = {}


def written_in(model: nn.Module, weights: Mapping[str, Tensor]) -> dict[str, Written]:
    """It leaves out those that were added to a module or cast since convert()."""
    names, states = {id(it): name for name, it in weights.items()}, generator_states()
    found, loaded = {}, {}
    for module in model.modules():
        seen, loads = vars(module).get(_SEEN), early_loads_of(module)
        drawn = states.difference(vars(module).get(_GENERATORS, states))
        for key, weight in plain_parameters(module).items():
            dtype, before = (weight.dtype, None) if seen is None else seen.get(key, (None, None))
            if id(weight) not in names or dtype != weight.dtype:
                continue
            name, now = names[id(weight)], checksum_of_tensors(weight)
            inputs = None if before is None or before == now else _inputs(before, drawn)
            found[name] = Written(now, inputs)
            if (load := loads.get(key)) and load.after == now:
                inputs = _NO_INPUTS if load.is_from_outside else _inputs(load.before, drawn)
                loaded[name] = Written(now, inputs)
    own = {found[it].checksum for it in found.keys() - loaded.keys()}  # A teacher may copy these.
    return found | {name: it for name, it in loaded.items() if it.checksum not in own}


def resumed_in(model: nn.Module, start: int) -> set[int]:
    """The checksums of what it has loaded from a trainer of the job with that start."""
    loads = (it for module in model.modules() for it in early_loads_of(module).values())
    return {it.after for it in loads if start and it.start == start}


def _inputs(before: int, drawn: set[int]) -> int:
    machine = f"{torch.__version__} {torch.backends.cpu.get_cpu_capability()}"
    machine += f" {torch.get_num_threads()}"  # Sums round by how they are split.
    machine += "".join(f" {state}" for state in sorted(drawn))
    return zlib.crc32(f"{before} {checksum_of_tensors(torch.get_rng_state())} {machine}".encode())
