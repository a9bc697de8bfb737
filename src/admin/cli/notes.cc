// What the operator's commands print after their options, and so the manual's reference too.
#include "admin/cli/command.h"

namespace paceline {
namespace {

const CliNotes kUp("up", R"(
On a folder that holds a job, options that contradict those it was made with are refused. A job may
have up to 1,024 shards of 7 replicas. One replica survives no lost disk.

Only the `up` that makes the folder founds the job. If that one fails, the next starts the nodes and
asks you to run `paceline found`. Each job keeps a loopback address of its own. Commands refuse a
copy of the folder until `up` has made it a job of its own, with new addresses and a new secret.

Run `up` and `down` where the job's processes can be seen. From another container or machine that
shares the folder, they refuse. If that machine is gone, `down --force` frees the folder.)");

const CliNotes kDown("down", R"(
With memory durability, each replica first writes its state. If one cannot, the job is left running.

Stop a job before you move it to another file system. Until then its folder holds an unreadable
file, so that `mv` fails and deletes nothing. Root's `mv` goes through, and the replicas then write
their deleted files to paceline-rescued-* beside the old folder. Run `down` and `up` on the new
folder, which take those files back.)");

const CliNotes kStatus("status", R"(
The fields of --json:
  mode, bound      lockstep, bounded or async, at the minimum clock. bound is null in async
  auto             Null, or the least and the most that the coordinator may choose as the bound
  pending          Null, or the mode, bound and boundary of a switch that a worker has yet to reach
  version, examples
                   Rounds and examples committed
  promoted         Null, or the version, path and unix_millis of the latest `promote`
  resharding       Null, or the shards and the progress of a `reshard` that is under way
  min_clock, median_clock, max_clock, horizon
                   The minimum, the median, the highest clock begun, and the highest that may be
  can_commit       False while a fault stops commits, or if for 5 s no round has moved
  waiting_for, warnings
                   One sentence, and a sentence for each warning
  fresh_share, quorum
                   The share of examples on a fresh tower, and the workers that a round waits for
  workers          name, rank, clock, state (live, parked, dead or left), waited_for, cut_from,
                   kept_out, step_seconds and totals, with each named metric's sum and examples
  nodes            name, role, shard, leader, state, address, http, zone, data_dir, version, pid,
                   and spare, which is true for a server with no slot or a member with no seat
  evicted_rows     Rows that have gone to make room, as for max_rows
  settings, tables, passes
                   A table has its lr, any pending change, and last_lr with the workers' schedules
  unlisted_workers, unlisted_passes
                   Departed workers and finished passes beyond the setting departed_kept
With --interval or --watch, each line is one report. It also has examples_per_second,
commits_per_second, blocked_share, input_share, step_seconds, read_age, loss, metrics, bound_by
and bottleneck. If no node answers, the ledger's fields are null.

A node's state:
  ok               It answers, and has caught up
  catching_up      It has no vote yet, or has been unable to log a round for 10 s
  loading          It is reading its disk after a restart; loaded_percent says how far it is
  unreachable      The coordinator, or this command, cannot hear it
  down, paused     Its process has ended, or is stopped. Only in a local cluster
  no_majority      An etcd member without a leader
  alarm            An etcd member that takes no writes, because its quota is full or it is corrupt
  other_cluster    An etcd member that is not in one cluster with the first
  refuses          An etcd member that does not let the job's certificate read its keys
  retired          A spare has taken over from it for good
  unknown          This job file's etcd certificate cannot be read)");

const CliNotes kLr("lr", R"(
Outside lockstep, a round with steps from both sides of the boundary uses the mean of their rates.
A restarted script may name the old rate or the new, and trains at the new.)");

const CliNotes kHost("host", R"(
It finds its nodes by the machine's name and addresses. A node that keeps dying is restarted after
up to 30 s. When the job file changes, it starts the nodes that were added and stops those that were
removed. Other changes reach a node when it next starts. At SIGTERM it stops its nodes in order, and
exits with 1 if a server could not save. If it is killed, they end with it.

Its etcd member never runs from what it finds on disk: the other two add it as a new member. If they
have no majority, the hosts found a new etcd with the highest commit record of all three.

Put the names of etcd's hosts in /etc/hosts if a member must restart while name servers are down. A
node whose name has the address 127.0.1.1 listens on every interface, unless it has a `listen`.)");

const CliNotes kFound("found", R"(
Run it once, and from no script that a restart runs again. It waits for every server, spares too,
and for etcd's hosts.)");

const CliNotes kGoOn("go-on", R"(
It needs the job's own folder or a host's, and a majority of every shard. The missing machine may
return later, and then sets its steps aside and catches up. It refuses if the shards have no version
in common, and for a job with memory durability.)");

const CliNotes kCanStop("can-stop", R"(
It says no for a job that has stopped already, or if the nodes that are left do not reach each
other. For a host or a zone it needs the job's own folder or a host's, which show etcd. Of your own
etcd it sees no links, and a member is in a zone only if its URL names a host of that zone.)");

const CliNotes kMove("move", R"(
The spare copies the shard before it takes the replica's place. A move is refused if the shard has
no majority, if another of its replicas is moving, or if it would put a healthy shard's majority on
one host or in one zone. A server serves one shard for life, so the old one becomes its spare.)");

const CliNotes kDrain("drain", R"(
It moves none if spares are short. Coordinators and etcd's members stay, and it names them. The
drained servers are a last resort from then on, unless `move --to` names one.)");

const CliNotes kCheckpoint("checkpoint", R"(
Until it is whole, a checkpoint is in OUT.partial. Of two commands that write it, one fails.

Before a series removes any checkpoint, it reads those that it keeps to their last byte, and one
that is damaged does not count. It removes only those of this job, or of jobs that this one was
restored from. With --every, it also saves one after a restore or a rollback. If the job has lost
steps that a checkpoint holds, that one is renamed *.set-aside, and kept until you remove it.)");

const CliNotes kRestore("restore", R"(
Without --replace, the job must have no tables, live workers or saved steps. A checkpoint that is
damaged or too large is refused before anything changes. If the command dies half way, workers and
readers wait until you run it again.

A rollback takes at least 2 s, so that even a worker that is cut off sees no undone step. Tables
that were declared since the checkpoint are dropped. Settings and open snapshots stay.)");

}  // namespace
}  // namespace paceline
