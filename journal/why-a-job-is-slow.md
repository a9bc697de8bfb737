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
| **Be told, by `optimizer.backward(loss, examples)`** | Chosen. A loop that calls `loss.backward()` shows no loss |
| Replace `Tensor.backward` | It changes PyTorch for the whole process, and for its compiler |
| Read the arguments of the `backward()` that is under way, from a gradient's hook | 67469cb1 has it, in `loop/losses.py`. It walks another thread's stack, takes any scalar for the loss, and finds none in a model that has only tables |
