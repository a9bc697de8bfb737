# An archived worker read undone steps

See [the account of its cause](paused_worker_reads_undone_steps.md).
