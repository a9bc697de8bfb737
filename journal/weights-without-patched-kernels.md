# Outdated and served weights, without patching PyTorch

**The problem.** After `step()` a dense weight is outdated until its next use, and a served model's weights are outdated between calls.
A subclass with `__torch_function__` hears almost every use. It does not hear `torch.tensor(w)`, `Variable(w)`, `other.data = w` or TorchScript.
To catch those, 0.9.0 gave the weight the key of a lazy conjugation, and replaced all of PyTorch's kernels for that key, `Variable.__call__` and a function of
`torch.save`, for the whole process. That had already saved weights with flipped signs.

## Options

Only the last was built. The others were judged from how PyTorch works.

| Option | Why not |
|---|---|
| Load the weights inside `step()` | The worker could not fetch its next batch while it waits, and reads could not be told from no reads |
| Put NaN or an empty tensor in the weight's place | `torch.tensor(w).sum()` would be wrong with no error |
| Swap the weight's implementation for one with `__torch_dispatch__` | The gradient and the hooks belong to the implementation, so `Function.apply(w)` would train the stand-in. TorchScript would keep the old one |
| A storage that raises when it is read | We know of that call only in builds with CUDA |
| **A dispatch key of our own** | |

`w.data = other` copies the keys of `other`, and leaves autograd's state alone. PyTorch keeps `DeferredInit` free for another library, so an outdated weight takes
that key, and one fallback serves it. No kernel is replaced, and no other tensor comes to our code. A test compares all of PyTorch's kernels before and after a step.

The fallback does what the subclass does: it loads a trainer's weights, and refuses a served model's. We first meant it only to refuse. That would have broken
`torch.tensor(w)` and TorchScript, and bought no safety.

## What failed

- **The same key on a table.** A fallback in Python ends in an internal assertion if an argument has `__torch_dispatch__`. Tables needed it only against `other.data = table`.
  They now have the meta device's keys, so PyTorch refuses that by itself, though in its own words.
- **Turning `__torch_dispatch__` off while keys are changed.** A signal's handler that saved the model ran inside that block, read a table that had no memory, and crashed.
  The test that raises a signal at every 41st line found it. Nothing turns it off now, and a table has one element of real memory.
- **Leaving that element open.** `torch.export.save` and `to_dlpack` take a tensor's memory with no operator, and so gave zeros or noise where 0.9.0 had raised.
  An outside test found it by saving the program of a followed model. The memory's pointer now raises, and `torch.export` refuses a connected table at its entry.

## Served models

0.9.0 wrapped each part and each method that named a weight, and still served old weights from a helper function or a compiled `forward`. Now the same trap is set between
calls, on buffers too, and any use raises. The whole model's `state_dict()` stays a call of its own: it is always of one version, so to refuse it buys nothing.
Two served models may share a part. The one that takes the trap over from the other loads its version again.

The trap is the process's, since a call may run its parts in other threads. So a stray use of a part is [not always refused](bugs/stray_use_of_a_part_beside_a_call_is_not_refused.md) while another thread is in a call.

The main thread's CPU, for five small layers (ten tensors), on a busy machine. One or two runs each:

| | 0.9.0 | Contexts entered for each tensor | Once for all |
|---|---|---|---|
| A training step | 5.2, 5.7 ms | 5.1, 5.7 ms | 4.4 ms |
| A follower's call | 105, 85 µs | 390, 409 µs | 248 µs |
| The same in `snapshot()` | 74, 63 µs | 45, 40 µs | 47 µs |

So a lone call pays about 20 µs for each tensor. Calls in a block, or that overlap, do not.

## Two wrappers stay

- `nn.Module.load_state_dict` notes a load, only so that `Optimizer` can refuse to lose it. See [the start](the-start-is-final.md).
- `torch.export`'s entry hides a loaded model's sparse tables, since a program keeps every parameter and PyTorch has no hook before it collects them. Any other model passes by.
  The alternative was a block that users must write around each export, which would break documented scripts and make nothing safer.
