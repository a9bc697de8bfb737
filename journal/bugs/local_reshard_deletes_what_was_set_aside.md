# A local reshard deleted what was set aside

Reading the code found it. The old servers' folders went with their `set-aside-*`, which may be the only copy of another history.

**Cause.** They were removed whole.

**Fix.** Those stay.

**Test.** `test_what_was_set_aside_outlasts_its_server`.
