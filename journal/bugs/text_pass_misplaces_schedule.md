# A schedule over text files follows bytes

Found by an independent test of the PyTorch adapter. With two workers and files of different line lengths, it ended the pass at
half its length. **It is open.**

**Cause:** the items of a pass over text are bytes. Its progress in batches is those over one file's bytes for each batch.

**Not fixed:** the ledger would have to count each pass's trained batches, in its records, checkpoints and views. A better
estimate would still be one, and a refusal would stop the ordinary script whose files are alike.

**Tests:** `tests/bugs/17-schedules/text_pass_misplaces_schedule.py`.
