# A pattern in a folder with brackets found nothing, in silence

**Found by** an independent test of the data sources.

**Cause.** The folder's name was taken for a pattern, and only plain paths were named as absent.

**Fix.** A leading folder that exists is taken as it is spelled. A pattern in a list that matches nothing is named,
unless the loop waits for files.

**Test.** `folder_with_brackets_is_left_out_silently.py` in tests/bugs.
