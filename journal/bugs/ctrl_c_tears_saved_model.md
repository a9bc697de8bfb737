# Ctrl-C left a model with two versions, or was lost

Found by an independent test of the PyTorch adapter. A script caught Ctrl-C around its loop and saved a model that mixed two versions. Its next loop was refused for an edit that nobody had made.

**Cause:** the interrupt came between the copies of two parameters. Those that had been copied then looked edited, so nothing loaded the rest.

**Fix:** a load first reads everything. What changes the model never waits and can be repeated, and is run again before an interrupt goes on. That holds for any signal handler that raises.

Ctrl-C was also lost now and then, because Python ignores what `__del__` raises, and each step frees several handles. A handle is now freed without any Python code, so no handler runs there.

**Tests:** `tests/bugs/14-saved-and-served/ctrl_c_tears_saved_model.py`, `test_an_interrupt_leaves_one_whole_version`, `test_ctrl_c_is_not_lost_while_a_handle_is_freed`.
