# Text that was moved slowly was trained twice

A fix that has been undone caused this. See [busy_log_is_never_trained.md](busy_log_is_never_trained.md).
