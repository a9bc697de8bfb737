# A thread that looked at the weights could take the model back a step

**Found by** the review of [escaped_weight_flips_its_signs](escaped_weight_flips_its_signs.md), with a thread that copied weights while another trained.

**How it showed.** The trainer saw older weights than its last step's, or failed. A thread that saved a `state_dict()` failed with "the step is over".

**Cause.** Weights are read when they are next used, in whichever thread that is. Nothing kept that read apart from the trainer's reads and pushes.

**Fix.** They take turns, by one lock for each trained model.

**Test.** `tests/python/test_torch_tensors.py`.
