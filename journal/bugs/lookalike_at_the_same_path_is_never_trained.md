# A lookalike with the same path and time is never trained

This is open. See [lookalike_file_is_never_trained.md](lookalike_file_is_never_trained.md).
