# Machines that are put back within their first hour found the job again (open)

This is what [rewritten_folders_found_job_again](rewritten_folders_found_job_again.md) and [old_image_founds_job_again](old_image_founds_job_again.md) leave. If every disk is lost
within an hour of `init`, every writable job folder is put back to a copy from before the first start, and no client survives, then all that a server can read, the clock too, is as it
could be at a first start. No rule can start the one and stop the other. The steps are gone with the disks either way: what is missing is the refusal.

Only refusing every founding without `paceline found` would close it, and that would stop each script that starts a job as the manual says. Read-only folders, as under the systemd units and
Kubernetes, do just that. The script of this name shows it, and is expected to fail.
