# What we assume of other software

Each assumption was read against the other side's own source or manual, and then tried where that was possible.
Bold marks one that was wrong. Each of those has a test, unless its row says otherwise.

## etcd

Sources: etcd at the tag v3.4.23, which we bundle, and its `CHANGELOG-3.4.md`; `httplib.h` of cpp-httplib 0.11.4.
Only 3.4.23 was run. The flags that we name were also found in the source of 3.6.14.

| assumption | source | verdict |
|---|---|---|
| A swap is atomic, and its failure branch reads at the same point | `Txn` in `v3_server.go` | Holds: a transaction with a put goes through Raft whole |
| No value equals an absent key's | `applyCompare` in `apply.go` | Holds, so the first swap compares the creation revision |
| A swap that gave an error may have happened | `processInternalRaftRequestOnce`, `quotaApplierV3.Txn` | Holds, even for "space exceeded". We repeat it until it is answered |
| A read is linearizable | The changelog of 3.4.42: "Stale reads caused by process pausing" | **Not in our release.** Harmless: a read only prompts a standby to swap, and a stale value fails that swap. Only the comment changed |
| A failed request takes a while | Killing all three members | **No.** The active coordinator retried at 100% of a core. Repeated failures are now 10 ms apart |
| A member with a leader takes writes | `applierV3Capped`, `Status` in `maintenance.go`, `maintenance.md` | **No.** A full quota raises an alarm that outlasts compaction, and `status` said ok. It now says `alarm`, and the runbook has the cure |
| The endpoints are one cluster | The reply's `cluster_id` | **Unchecked.** `status` now says `other_cluster` |
| A retention of `1m` bounds the history | `v3compactor/periodic.go` | Holds. The default is no compaction, which the deployment page now explains |
| 30 and 300 ms suit the members | `tuning.md` | For round trips under 30 ms, as that page now says. Pre-vote is off by default in 3.4, and we set it |
| A member that lost its disk is removed, then added | `runtime-configuration.md` | `up` does so. For an operator's etcd, **`certs` could not add the new host** to the members' certificate; now it does |
| The JSON gateway is there | `etcdmain/config.go`, `embed/config.go` | **Not with `--config-file` in 3.4.** The error now names the option |
| The gateway takes any client certificate | `embed/serve.go` | Only while etcd has no users, and if the member's own certificate has `clientAuth`. Both are true limits |
| The HTTP library sends a certificate's chain | `SSLClient`'s constructor | **No**, only the first. We now load the files as for our own connections |
| It reads any endpoint | `Client`'s regular expression | **No.** An IPv6 address with a letter, or a final slash, became a host name without TLS. We parse it now; only the slash is tested |
| It works with over 1,024 open files | `select_read`; the symbols of Debian's build | Holds there, because that build uses `poll` |
| A late answer is not taken for the next request's | `ClientImpl::send` | Holds: a failure closes the connection |

We considered having the coordinator compact, so that no flag is needed. But compaction discards the history of
every key, and the etcd may not be ours alone.

## OpenSSL

Sources: the manual pages of 3.0.

| assumption | source | verdict |
|---|---|---|
| The error queue is empty before a read or write | `SSL_get_error` | **No.** One connection's failure, or the user's own use of OpenSSL on a thread that pushes, broke a healthy connection. We clear it first |
| A read may be repeated after it failed | `SSL_get_error` | **Forbidden.** We keep the failure instead. We still read after a failed write, to learn the peer's reason |
| A write that would block is repeated with the same bytes | `SSL_write` | Holds: a batch does not change until it is sent, and the buffer may move |
| Read-ahead hides no bytes from us | `SSL_pending` | Holds: we ask `SSL_has_pending`, and stop when a read gives nothing |
| We need no `SSL_shutdown` | `SSL_CTX_set_options` | Holds: frames state their length |
| Loading a key checks it against the certificate | `SSL_CTX_use_certificate` | **Only for a key of the same kind.** We check it ourselves |
| A key loads without a terminal | The same | **An encrypted one prompted four times.** It is now refused by name |
| Renewal extends a job's ten years | Reading our own certificates' dates | **No**: the authority expired on the same day. New ones last a hundred years, and a process names its own expired certificate |
| OpenSSL stays usable while our threads run | `OPENSSL_init_crypto` | **No**: it frees itself at exit. See below |

### A crash at exit

One paused Python worker under TLS had once [ended with nothing on standard error](independent-check.md). Socket calls
allow for `EINTR`, sends raise no `SIGPIPE`, and failed checks and uncaught exceptions print. 707 more pauses under TLS,
during rolling restarts, ended no worker. But processes that exited while other threads were connecting died silently
of `SIGSEGV` 66 times in 525, even with Python's fault handler on. That explains a silent death, though not why that
worker would have begun to exit, so its case stays open.

| option | verdict |
|---|---|
| `OPENSSL_INIT_NO_ATEXIT` | Works only for the first user of OpenSSL, and Python's `hashlib` may come first. Not built |
| Stop our threads at exit | The user's own threads write to connections too. Not built |
| **A shared lock around each use, which the exit takes for good** | No crash in 195 exits |

The first version passed in C++ and still crashed in Python: `OPENSSL_init_crypto(0)` had not made OpenSSL's
handler, so ours ran after it. The second still crashed now and then: a thread that ends frees its OpenSSL state, which
needs the lock too.

## fsync and O_DIRECT

Sources: `fsync(2)` and `open(2)` of the Linux man-pages.

| assumption | verdict |
|---|---|
| `fdatasync` covers a new size | Holds, also after `ftruncate` |
| A name lasts once its folder is synced | Holds for logs, snapshots and the job file. **The folders that `up` made, and certificates, were not synced.** They are now; no test can show it on ext4 |
| `O_DIRECT` needs a sync too, and 4,096 bytes of alignment do | We always sync. The alignment holds for devices whose logical blocks are no larger; others would fail with an error |
| No direct write runs during a `fork` | Holds: servers do not fork |
| Direct and cached I/O do not overlap | Holds: a log is read at the start, and only then written |
| The disk limit leaves room enough | **No**: see [capacity](capacity.md) |

## safetensors

Source: the format in its README, and version 0.8 as the reader. No mismatch: names are distinct, data is packed
in row order without gaps, and metadata is text. Empty tables, a dense table that was never pushed to, and a name
beyond ASCII load. A table named `__metadata__` is refused.

## PyTorch

Sources: `torch/optim` and `torch/amp/grad_scaler.py` of 2.16. `test_torch_habits.py` trains each case beside plain
PyTorch; 12 of its 15 cases failed at first.

| assumption | verdict |
|---|---|
| The formulas, and the list of options that change them | Hold, with `eps` where `Adam` and `SparseAdam` each put it |
| Tied and transposed weights, and a warm-up from zero by a schedule | Hold |
| Only we look at the rows' gradients | **No.** `GradScaler` unscales what is in `param_groups`, so rows got 65,536 times their gradient. They now join a group for the step |
| A collection needs no parameter | **No.** Freezing, groups and casts all work through parameters, and each was ignored. It now has an empty one |
| Nobody changes weights, or brings optimizer state | **Both were dropped silently**, as was a rate raised from 0. They are refused now |
| Adam's `t` is the job's clock | PyTorch counts each parameter's own steps. They differ only for one that misses gradients. The ledger does not know which tables a step touched, so this is a stated limit |

## Slurm, Kubernetes and later etcd

Run on Slurm 22.05.8 and 24.11.5, and on Kubernetes 1.34 without a kubelet.

| assumption | verdict |
|---|---|
| `srun --whole` gives the servers the node | **Not on 24.11 after `--cpus-per-task`**: they had 3 of 6 cores. Their steps no longer see the variables that shape tasks |
| `--ntasks-per-node=1` suits any allocation | **Fatal after `--ntasks-per-gpu`**, on both. The same fix |
| `backoffLimit` lets each worker restart that often | **It is the sum.** The Job now has `backoffLimitPerIndex` |
| A pod restarts a node that is killed for memory | **Under cgroup v2 the whole container goes.** Only the kubelet can change that. It is one machine's restart, and the page says so. Not run |
| Any etcd may be bundled | **3.8 drops `--max-snapshots`**, so we no longer pass it. Not run |
