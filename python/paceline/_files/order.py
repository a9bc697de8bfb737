"""The order in which an unshuffled pass takes folders, files and partitions."""

import re
from decimal import Decimal

from paceline._files.partitions import values_in

ValueKey = tuple[int, Decimal, str, str]

_DIGITS = re.compile(r"[0-9]+")
_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,4})?")
_MOST_DIGITS = 40


def order_of_value(value: str | None) -> ValueKey:
    """Nulls, then numbers by their size, and then other text by the numbers in it."""
    if value is None:
        return 0, Decimal(0), "", ""
    if _NUMBER.fullmatch(value):
        return 1, Decimal(value), "", value
    return 2, Decimal(0), _padded(value), value


def order_of_name(name: str) -> tuple[str, ValueKey, str]:
    """`part-9` comes before `part-10`, and `day=9` before `day=10`."""
    for key, value in values_in([name]).items():
        return f"{_padded(key)}=", order_of_value(value), name
    return _padded(name), order_of_value(None), name


def _padded(text: str) -> str:
    return _DIGITS.sub(lambda digits: digits[0].zfill(_MOST_DIGITS), text)
