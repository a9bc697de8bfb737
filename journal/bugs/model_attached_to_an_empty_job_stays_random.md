# A model that is attached to an empty job stays random

**Found by** an independent test of the clients. It took `attach(strict=False)` before the job's first trainer.

**Cause.** A server that found no description took the job for one from before 0.3.0, and never looked again.

**Fix.** `attach` and `follow` refuse a job that has no description and none of the model's tables. Where tables were made by hand or by an old release, a server now watches for the first description, and compares it with what it has taken.

**Cost.** On a job with no description, an attached model tries one more read for each new version.

**Test.** `model_attached_to_an_empty_job_stays_random.py` in tests/bugs, and `test_model_changes.py`.
