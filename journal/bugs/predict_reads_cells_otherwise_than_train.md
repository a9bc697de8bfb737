# `predict` read three kinds of cell otherwise than `train`

**Found by** an independent test of `train`.

**Cause.** It was not given the decimal marks of other separators than the last file's. Pairs such as `13,17` that were trained as two ids passed for evidence of a decimal comma in a later file. And of two columns with one name, both took the first's kind.

**Fix.** It gets the marks. The model records that a column's pairs were split, and that column then shows no mark, to `train` either. Columns of one name go by their order, and each that is a feature is needed.

**Wrong guesses.** To record such a column as one of lists would let one mistyped price split every later `1,234.50`.

**Test.** The script of this name.
