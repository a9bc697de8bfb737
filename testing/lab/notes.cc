// What the lab's commands print after their options, and so the manual's reference too.
#include "admin/cli/command.h"

namespace paceline {
namespace {

const CliNotes kBench("bench", R"(
It exits with 1 after a violation, a crash or a stall. --set table.skew=0 changes every [[table]],
and likewise for faults and switches.

A scenario's fields, with their defaults:
  workers = 8, workers_per_process = 25
      Each worker is a thread with its own connections
  shards = 2, replicas = 3, durability = "disk", mode, [settings], [resources]
      As for a job. The first three are ignored with --job
  warmup = 3, seconds = 10, patience = 120, seed = 1
      Only `seconds` are measured, but all is checked. `patience` is for the end and the audit
  step_seconds = 0, step_spread = 0, examples = 512
      A whole batch's compute, which is slept out, its relative deviation, and its size. 0 is flat out
  catch_up = true, trim = false, micro_batches = 16
      How laggards keep up. A tenth of a batch's compute is a fixed cost
  closed_loop = false, stagger = false
      Wait for each acknowledgement. Spread the workers' starts over one step
  host_groups = true, workers_per_host
      With a number, so many workers make a named group
  observers = false
      Each worker has an idle observer too, as in the PyTorch adapter
  previews = false, bits = 32 ("auto" with previews)
      As for a worker. The checker's marks stay exact
  read_tables = true, cached_reads = false, prefetch = previews
      A step reads the rows that it will push
  lend = false, ordered_keys = false
      Push without a copy. Put each batch's keys in Worker::order before the run
  key_sets = 4
      Each worker uses so many batches in turn. With 0, every step has new keys
  gap_limit
      The run fails if no step is saved for so many seconds
  marked_shards
      The checker's marks go to so many shards, by default all
  [slow] share = 0.05, factor = 3, seconds = 30, rack, heavy_tailed
      That share of the workers is so much slower, in spells of those seconds (inf is for good).
      `rack` workers slow down together, and `heavy_tailed` varies the factor
  [hosts] servers = 6, workers = 8, control = 1, mbit = 1000, queue_ms = 20, congestion = "cubic"
      Network namespaces with capped links. With control = 0, the coordinators and etcd share the
      servers' hosts. With packet_us, each packet holds a link so much longer, as a tunnel does
      With spares = N, the job also has so many spare machines, and TLS
  [[table]] name, optimizer, and either size, or dim, rows, keys and skew
      The optimizer is add, sgd, adagrad, row-wise-adagrad, adam or ftrl. Keys are 64-bit hashes
      unless hashed_keys = false, and gradients are +1 and -1 unless real_gradients = true
  [[switch]] at, mode, repeat, every
      `at` counts seconds from the start of the warm-up
  [[fault]] at, kind, victim = "primary", peer, shard, index, seconds = 2, repeat, every
      The victim is a primary, backup, coordinator, standby, etcd-leader, etcd-follower or worker,
      and `index` says which. It is repaired after `seconds`. Each repeat takes the next shard

Kinds of fault:
  kill, pause, throttle     SIGKILL; SIGSTOP; the node runs a tenth of the time
  hang                      A worker stops before its push, and still sends heartbeats
  isolate, deafen, mute     Its packets are dropped: all, those to it, or those from it
  cut-workers, cut-link     Those between it and the workers, or its `peer`
  wipe, corrupt, old-disk   It restarts with an empty disk, with garbage, or with an earlier disk
  full-disk, failed-sync    Its writes fail with ENOSPC, or its syncs with EIO
  power-cut                 All processes are killed, and the replicas' unsynced writes are lost
  stutter, slow-disk        Its machine runs for 50 ms in every 200, or its syncs take 150 ms
  slow-link, unplug         With [hosts], its link has a tenth of its speed, or none
  lose                      With spares, one of the first machines goes for good. It takes the one
                            with the active coordinator, or else with etcd's leader

The report:
  goodput                   Saved examples, over what the slow spells allow if nobody waits. Flat
                            out, it is the share of pushed examples that were saved
  violations, failures, check, audited_values
                            The checker's count, what failed in words, and what was checked
  steps_per_second, bytes_per_second
                            Saved steps, and their keys and gradients
  read_age                  Clocks from the minimum that a read was served at to its own clock
  read_ms, acknowledgement_ms
                            Their mean, p50, p99 and maximum
  longest_gap_seconds, calm_gap_seconds, stalls
                            The longest time with no acknowledgement, that of a typical second with
                            no fault, and each one of half a second or more
  faults                    What each added to that gap, and the fleet's lost_seconds of work
  links                     How full each link was. Headers are left out, so 96% is full
  deaths, failovers, rebuilds, events
                            What the job itself has recorded
  usage                     The cores, memory and disk writes of each kind of process)");

const CliNotes kChaos("chaos", R"(
It switches the mode about once a second, and deals episodes of one to three overlapping faults.
After each, every node must catch up and every worker must get a step saved. The seed fixes the
episodes, but not their timing. It needs no root.)");

const CliNotes kCheck("check", R"(
For a run on several machines, copy each one's --out folder into one. The two rules that compare
times do so within each machine only, unless --max-skew says how well their clocks agree.

Each line of --faults is one fault in Unix time. Its kind is DOWN, LOST_DISK or POWER_CUT:
  {"kind": "DOWN", "node": "shard3-a", "shard": 3, "begin": 1800000010.5, "end": 1800000014}

A change of mode that the run did not make itself counts as a breach of P4. One connection may push
16 million steps at most.)");

}  // namespace
}  // namespace paceline
