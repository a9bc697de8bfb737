# Keeping the best model in a file

**Problem.** The guide's verdict wrote `torch.save(model.state_dict(), "best.pt")`. With `decided_by="any"`, or without ranks, every worker runs that line.
`torch.save` first empties the file. In a trial with two workers, one wrote the file, and the other opened it a second later and was killed. The first
then committed the epoch, so no verdict ran again. The job's `state` had the best loss, and `best.pt` had 0 bytes.

| option | result |
|---|---|
| A temporary name, renamed to `best.pt` | Survives kills. But a worker that stalls before its rename, and is taken for dead, would later put an older model over a better one |
| A file for each worker, named in `state` | Right, but a fleet of 800 would keep 800 copies of each best model |
| A temporary name, renamed to a name with the epoch, which `state` keeps | Chosen. All who write one name write the same weights, and `state` names it only once the worker that commits has written it |

The first two were rejected by reasoning, and not run. The third passed every trial with random kills, freezes and rollbacks, on 1 and 4 workers, in which the
file's loss was compared with `state`. Its cost is one file for each improvement, which the user deletes.

**The same listing ended by `break`.** The job cannot tell that from an error, so the run stayed unfinished, and the next day's run was refused. It now calls `stop_job()`.
