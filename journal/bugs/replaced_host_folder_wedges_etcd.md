# Replacing a host's job folder wedged its member

Found by an independent test of recovery from lost and old disks. Members refused every new connection, and the job stopped at the next change of coordinator.

**Cause.** etcd ran in the deleted folder, with relative paths to its certificate.

**Fix.** Under `paceline host` the paths are absolute. A member that does not answer while the others do is added afresh.

**Test.** `tests/bugs/05-etcd-keeper/replaced_host_folder_wedges_etcd.py`.
