# An erasure after a rollback erased nothing

An independent test of backups and promotion found it. An erasure timed out and took effect, a rollback undid it, and its repeat returned without erasing.

**Cause.** The repeat of a call takes up its earlier attempt, since an assignment must not run twice. An erasure was sent as one.

**Fix.** An erasure is never a repeat. It withdraws the earlier attempt and runs anew, whatever has brought the rows back. A repeat therefore sends its ids again.

**Test.** `test_the_repeat_of_an_erasure_that_timed_out_erases_again`.
