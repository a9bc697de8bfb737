# An `assign` that was refused had overwritten trained rows

Found by an independent test of the core: its first piece committed, and its second did not fit. The cause and the fix are those of [large_assign_in_pieces](large_assign_in_pieces.md). The script of this name shows it.
