# A count of a gradient's finite values leaves out a table's other rows (open)

What the fix for [count_of_zeros_omits_absent_rows](count_of_zeros_omits_absent_rows.md) leaves. `grad.isfinite().sum()` and `grad.numel()` both cover only the rows that were looked up.
They agree with each other, and not with the parameter's `numel()`.

**Tried:** counting the other rows, and refusing the sum. Either breaks the guard `grad.numel() - grad.isfinite().sum()`, which is right today.

**Test:** `tests/bugs/21-unlike-pytorch/finite_count_omits_absent_rows.py`, which is expected to fail.
