"""Tells a `break` from an error, as a script lets go of an iterator."""

import dis
import inspect
import sys


def is_at_break() -> bool:
    """For a __del__. It is False if the script has kept the iterator in a variable.

    A `for` drops its iterator with an instruction of its own, and an error where it was raised.
    """
    frame = sys._getframe(1).f_back
    while frame is not None:
        if dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("POP_TOP", "POP_ITER"):
            return True
        frame = frame.f_back if frame.f_code.co_flags & inspect.CO_GENERATOR else None
    return False
