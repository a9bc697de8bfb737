"""Keeps arrays that were pushed without a copy alive while the library may send them."""

import contextlib
import ctypes
from collections.abc import Iterator, Sequence

import numpy as np

from paceline import _native


class _Loan:
    def __init__(self, arrays: Sequence[object]) -> None:
        self.arrays = arrays
        self.handle = _native.Handle("loan_create")
        self.pushing = True  # Until then the library may not have borrowed yet.

    def returned(self) -> bool:
        if self.handle.inherited:
            return True
        if self.pushing:
            return False
        in_use = ctypes.c_bool()
        _native.call("loan_in_use", self.handle.pointer, ctypes.byref(in_use))
        return not in_use.value


_loans: set[_Loan] = set()
# Never freed, since the library's threads may still be sending while the interpreter shuts down.
ctypes.pythonapi.Py_IncRef(ctypes.py_object(_loans))


@contextlib.contextmanager
def lend(arrays: Sequence[object]) -> Iterator[ctypes.c_void_p]:
    """Gives the loan for one push. If the push is accepted, the arrays become read-only."""
    loan = _Loan(arrays)
    _loans.add(loan)  # First, because Ctrl-C may raise just after the library has borrowed.
    try:
        yield loan.handle.pointer
    finally:
        loan.pushing = False
    for array in arrays:
        if isinstance(array, np.ndarray):
            array.flags.writeable = False


def collect() -> None:
    """Lets go of the arrays that the library has finished with."""
    for loan in _loans.copy():
        if loan.returned():
            _loans.discard(loan)
