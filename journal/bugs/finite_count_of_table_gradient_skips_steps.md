# A count of finite values made a guard skip every step

**Found by** an independent test of a fix for [count_of_zeros_omits_absent_rows](count_of_zeros_omits_absent_rows.md), which has the account. That fix was undone.

**Test.** `tests/bugs/21-unlike-pytorch/finite_count_of_table_gradient_skips_steps.py`.
