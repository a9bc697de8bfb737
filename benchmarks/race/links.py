"""What the links do to values, for the imitation. It follows docs/rounding.md."""

import torch
from race import Race
from torch import Tensor

_GAP = 0.3352  # Between the levels of 4 bits, in deviations, as in rotated_rows.cc.


def in_16_bits(values: Tensor) -> Tensor:
    return values.bfloat16().float()


def in_small_floats(values: Tensor) -> Tensor:
    """Of 8 bits, with three for the fraction, at random."""
    fractions, exponents = values.frexp()
    return ((16 * fractions + torch.rand_like(values)).floor() / 16).ldexp(exponents)


def in_8_bits(rows: Tensor, *, at_random: bool) -> Tensor:
    """With a scale for each row."""
    scales = (rows.abs().amax(1, keepdim=True) / 127).clamp_min(1e-30)
    return (rows / scales + (torch.rand_like(rows) if at_random else 0.5)).floor() * scales


def in_4_bits(rows: Tensor) -> Tensor:
    """Rotated at random, and scaled so that the error is perpendicular to the row."""
    rotation = torch.linalg.qr(rows.new_empty(rows.shape[1], rows.shape[1]).normal_()).Q
    turned = rows @ rotation
    squares = turned.square().mean(1, keepdim=True)
    levels = (turned / (_GAP * squares.sqrt()).clamp_min(1e-30)).floor().clamp(-8, 7) + 0.5
    scales = squares / (levels * turned).mean(1, keepdim=True).clamp_min(1e-30)
    return (levels * scales) @ rotation.T


class Links:
    """`hot` says for each row whether previews carry it."""

    def __init__(self, race: Race, hot: Tensor) -> None:
        bits = race.bits or ("16" if race.system == "rpc" else "auto")
        if bits not in ("32", "16", "8", "4", "auto"):
            raise ValueError(f"the imitation has bits of 32, 16, 8, 4 and auto, not {bits}")
        self._pushed, self._read = (16, 32) if bits == "auto" else (int(bits), int(bits))
        self._hot = hot

    def read_tower(self, values: Tensor) -> Tensor:
        return _tower(values, self._read)

    def pushed_tower(self, values: Tensor) -> Tensor:
        return in_small_floats(values) if self._pushed < 8 else self.summed_tower(values)

    def summed_tower(self, values: Tensor) -> Tensor:
        return _tower(values, self._pushed)

    def read_rows(self, ids: Tensor, rows: Tensor) -> Tensor:
        return self._rows(ids, rows, self._read, at_random=False)

    def pushed_rows(self, ids: Tensor, rows: Tensor) -> Tensor:
        return self._rows(ids, rows, self._pushed, at_random=True)

    def _rows(self, ids: Tensor, rows: Tensor, bits: int, *, at_random: bool) -> Tensor:
        if bits > 8:
            return _tower(rows, bits)
        rounded = in_8_bits(rows, at_random=at_random)
        if bits == 4:
            cold = ~self._hot[ids]
            rounded[cold] = in_4_bits(rows[cold])
        return rounded


def _tower(values: Tensor, bits: int) -> Tensor:
    return values if bits == 32 else in_16_bits(values)
