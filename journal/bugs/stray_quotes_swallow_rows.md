# Two stray quotes swallowed the rows between them

Found by an independent test of `train` and `predict`. 1,500 of 5,000 rows of an unquoted TSV were neither trained nor scored.

**Cause:** `"red shoes` and a later `tv 55"` are one well-formed CSV cell, and only ill-formed ones were noticed.

**Fix:** a cell of many lines is refused if each line has the table's width, and a label in its place. Width alone would refuse a two-column file of texts whose second line has one comma.

**Tests:** `tests/bugs/19-trainer-input/stray_quotes_swallow_rows.py` and `ClickFormatsTest.TwoStrayQuotesDoNotSwallowRows`.
