Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# The row `0,1,2` gets no score

**Open.** Found by an independent test of the operator's tools. As a first line it is taken for a header, and each later row like it for that header again. Under pandas' header `train` skips such rows too.

**Cause.** pandas names a bare table's columns so, `predict`'s errors advise that header, and joined files repeat it. A sound file of either kind can have the very same bytes.

**Considered.** To refuse the line if the model knows its values. That would refuse pandas' header for most tables of small counts, with nothing that the user could write instead.

**A fix** needs an option that says whether a file has a header.

**Test.** The script of this name in `tests/bugs/19-trainer-input`.
