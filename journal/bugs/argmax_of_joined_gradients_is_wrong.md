# Places in joined gradients leave out a table's other rows (open)

**Found by** an independent test of the PyTorch adapter. `torch.cat(flat_gradients).argmax()` is a place in a vector that has only the rows that were looked up.

**Not fixed.** That place fits the vector, so `joined[joined.argmax()]` and a mask made from `topk()` give PyTorch's result today. PyTorch's place would lie outside the vector, and a refusal would stop those scripts.

**Test.** `tests/bugs/21-unlike-pytorch/argmax_of_joined_gradients_is_wrong.py`, which is expected to fail.
