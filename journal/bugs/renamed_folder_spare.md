# A renamed job used files under its old name

**Found by** an independent test of the operator's tools. After `mv job kept`, a spare wrote its shard into a new job called `job`, coordinators took that job's certificates for a renewal, and the dashboard found no job.

**Cause.** Nodes kept the absolute paths that they had started with.

**Fix.** A local cluster's node runs in the job's folder, and names what is below it by relative paths (`EnterFolder`). The dashboard reads the job file again when the folder's name has changed. Holding a descriptor of the certificates' own folder would have covered every process, but would break a renewal that replaces that folder.

**Test.** `tests/bugs/09-folders-and-slurm/renamed_folder_spare.py` and `tests/bugs/09-folders-and-slurm/renamed_folder_takes_other_certificates.sh`.
