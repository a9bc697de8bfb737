# Deleting a retired server from the job file shifted the others' slots

**Found by** reading, and then shown on the real programs.

**How it showed.** After `move shard0-a` its entry was deleted. The job started with two slots and without the good `shard0-b`, and stopped at the next loss of a replica.
If the entry was its shard's last, the coordinators aborted. It takes a file in which every shard loses as many entries, as when one of three hosts is retired.

**Cause.** A move is recorded by the slot's place in the job file's list, and only that file said how many slots there are.

**Fix.** Each move also records the number of slots. Older moves get it when the job next starts. A coordinator whose file lists fewer does not lead, and says what to put back.
`status` warns of it, and `can-stop` does not count it, so a restart host by host stops before the job does.

**Also weighed.** Entries that only change their order can seat a server twice, which was refused already, or give a slot to another server of the list, which copies the shard as after a lost disk.

**Tests.** The script of this name, and `DeletedEntry.*`.
