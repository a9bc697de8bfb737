"""A table's name seeds the rows that the servers draw, so under another name they are others."""

from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.tables.table import Table


def keep_initial_rows(weights: Mapping[str, Tensor]) -> None:
    """Readies embeddings to start tables of these names with their own rows, or refuses."""
    by_draw: dict[int, str] = {}
    for name, weight in weights.items():
        if not isinstance(weight, Table) or not (rows := weight.rows).is_random:
            continue
        if rows.draw:
            if (twin := by_draw.setdefault(rows.draw, name)) != name:
                raise InvalidArgument(
                    f"{name} is a copy of {twin}, but the servers draw other rows for each table. "
                    "For equal tables, make them on the CPU, or start them from a constant. For "
                    "different ones, call nn.init on one after the copy"
                )
        elif rows.source is None and rows.only != name and not rows.holds_all:
            if not rows.can_be_whole:
                raise InvalidArgument(
                    f"{name} was loaded from the table '{rows}', whose name seeds its untrained "
                    f"rows. Keep that name with names={{'{name}': '{rows}'}}"
                )
            rows.load_whole(torch.from_numpy(rows.at(rows.only, np.arange(rows.shape[0]))))
