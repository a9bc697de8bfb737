# Saying why a job is slow

A worker with a slow loader was shown as keeping pace, and the others' wait for it as a wait for commits. There were three causes.

- A laggard was judged by its step, without the input before it. `status` now uses both. The protocol's own test is unchanged.
- A pass gives out its items within the step, so loading them counted as compute. The loops now time that, and tell the step.
- A worker at the gate cannot tell a slow round from a slow peer. Asking the coordinator whom it waits for at each moment would need a
  new stream of news. But the worker that waits least waits for nobody, so `status` takes that wait for the commit's, and the rest for `others`.
  This is wrong in two cases: if the workers take turns at being slow within one interval, and if the slow one ends no step in it. Both still show as `commit`.

## The loss of a plain loop

| option | verdict |
|---|---|
| Ask for `optimizer.backward(loss, examples)` | That was the state, and most loops showed no loss |
| Replace `Tensor.backward` | It changes PyTorch for the whole process, and for its compiler |
| **Read the arguments of the `backward()` that is under way, from a gradient's hook** | Chosen. It changes nothing, and where it finds nothing, no loss is shown |

The hook is a dense parameter's, so a model that has only tables still shows none.
