# A build with etcd 3.7 could not start a job

**Found by** reading etcd's release notes. Paceline passed `--experimental-peer-skip-client-san-verification`, which 3.6 has renamed and 3.7 refuses.

**Fix.** A process that starts members asks the bundled program once for its `--help`, and uses the name that it finds.
The same report said that adding a member took a plain read as proof of a majority. That read [already goes through the log](../etcd-relay.md#stale-reads).

**Test.** The script of this name, with a wrapper that stands in for 3.7. The real release was not to be had, so it may differ in other ways.
