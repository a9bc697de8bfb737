# Machines that are put back to their first day found the job again (open)

This is what [rewritten_folders_found_job_again](rewritten_folders_found_job_again.md) leaves. If every disk is lost, every writable job folder is put back to a copy from before the
first start, and no client survives, then each byte that a server can read is as on the first day. No rule can start the one and stop the other. The same holds for a job of
release 0.2.0, which left no mark, if it loses every disk at its upgrade.

Only refusing every founding without `paceline found` would close it, and that would stop each script that starts a job as the manual says. Read-only folders, as under the systemd units and
Kubernetes, do just that. The script of this name shows it, and is expected to fail.
