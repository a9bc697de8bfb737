# The end of a list was taken for the label

Found by an independent test of the fix for [decimal commas](decimal_comma_becomes_the_label.md), which caused it. `1,12|57|0` was
trained as no click.

**Cause:** lines that all began as `0,63;` or `0,63|` never had their label before the comma.

**Fix:** that holds only if the lines have one width when they are cut at that separator, as a table's do and few lists'. If they then also
read as a label and a list of ids, the file is refused, and asked for a header.

**Test:** `tests/bugs/19-trainer-input/end_of_list_becomes_the_label.py`.
