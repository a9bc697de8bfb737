# `torch.tensor(weight)` gives old values, or no rows

Open. Found by an independent test of the PyTorch adapter.

**Cause:** the adapter brings a weight up to date in `__torch_function__`. `torch.tensor`, `as_tensor`, `asarray`, `new_tensor` and `torch.Tensor(x)` copy their data without calling it.

**Tried:** a subclass that logs every attribute and call shows that none of them runs any of its code before it has the data. `__torch_dispatch__` cannot be switched on for an existing tensor.
PyTorch's switches that make a storage raise either free it or cannot be undone. A `TorchFunctionMode` or a replaced `torch.tensor` would change every other tensor's calls in the process.

`nn.Parameter(weight)` just after `step()` raised an error about `detach()`. That is fixed for parameters other than tables.

**Test:** `tests/bugs/21-unlike-pytorch/torch_tensor_of_weight_is_stale_or_empty.py`.
