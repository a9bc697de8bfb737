# A clamp was added to an assigned value

**Found by** reading the adapter's code.

**How it showed.** A weight was clamped from 100 to 5 while another worker assigned 0 and stepped. It ended below -90.

**Cause.** No condition could see a plain assignment. A named edit overwrote one for the same reason.

**Fix.** The ledger notes its latest plain assignment, and both kinds of edit watch it.

**What did not work.** A hashed topic would collide with one record in 64, and make ordinary clamps leave values out.

**Cost.** A named edit takes two more commits.

**Test.** The script `assign_amid_repeatable_edit.py`, and `test_state_repeatable.py`.
