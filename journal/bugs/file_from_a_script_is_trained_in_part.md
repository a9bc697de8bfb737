# A file that a script was writing was trained in part

A fix that has been undone caused this. See [busy_log_is_never_trained.md](busy_log_is_never_trained.md).
