# A served model skipped its `max_norm`

- **Found by:** an independent test of serving.
- **How it showed:** After a rollback or a promotion to before the limit, it scored with longer rows.
- **Cause:** It left the limit to the table once, and never looked again.
- **Fix:** It refuses a version whose table lacks the limit, as a model that starts then does.
- **Test:** `test_a_served_model_takes_no_version_that_lacks_its_max_norm`.
