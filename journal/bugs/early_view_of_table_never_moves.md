# A view of an embedding's weight kept the initial rows

**Found by** an independent test of the clients.

**Cause.** Connecting gave the weight other memory.

**Fix.** The tensors over the old memory are found, and follow like [a kept state_dict()](kept_state_dict_is_torn.md). Refusing them would have refused `from_pretrained`. A NumPy array or a second parameter over that memory does not follow.

**Test.** The script of this name.
