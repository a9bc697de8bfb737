# Text that is copied under a new name is trained again

This is open. See [rewritten_rows_are_trained_again.md](rewritten_rows_are_trained_again.md).
