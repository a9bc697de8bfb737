# Machines that are put back within their first hour found the job again (open)

This is what [rewritten_folders_found_job_again](rewritten_folders_found_job_again.md) and [old_image_founds_job_again](old_image_founds_job_again.md) leave. Every disk is lost
within an hour of `init`, the hosts' writable folders are put back to before the first start, and no client survives. The steps are gone with the disks either way: what is missing is the refusal.

**Why no rule can tell.** Take two scripts. One runs `init`, starts the hosts, and must get a running job. The other also trains, empties the disks, puts the folders back and starts the
hosts again, and must get a stopped one. We copied each host's folder and disk at the first start, and `diff -r` found them equal at the second. The first script may take as long
to reach its start, so the clock is no help, and a host's folder is a fresh copy in both. The servers have no other input.

| Tried or weighed | Result |
|---|---|
| No job founds itself. Tried by leaving out `created_at`, which has that effect | It closes the script of this name, but the first script above never gets its job. The manual promises that start, and `paceline.sbatch` and the 50 scripts that use `rig.py` count on it. If the operator's folder is put back too, a start script that runs `paceline found` still founds the job again |
| Founding only when a client with an unmarked folder asks. Not built | A worker from a fresh image is such a client, so the case stays. Hosts that are watched only over HTTP would never start |

So the choice stays with the operator. Read-only folders, as under the systemd units and Kubernetes, never found a job by themselves, and nor does a job file without `created_at`.
The script of this name shows what is left, and is expected to fail.
