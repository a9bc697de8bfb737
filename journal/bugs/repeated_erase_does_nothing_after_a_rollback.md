# A repeated erasure did nothing after a rollback

A second independent test found [the same bug](erase_after_a_rollback_erases_nothing.md). That entry has the cause, the fix and the test.
