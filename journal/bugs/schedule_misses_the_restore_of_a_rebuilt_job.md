# checkpoint --every missed the restore of a rebuilt job

Reading the code found it.

**Cause.** It knew restores by their versions, which a rebuilt job uses again.

**Fix.** It knows them by their time.

**Test.** `test_a_schedule_saves_after_the_restore_of_a_rebuilt_job`.
