# Copies of an attached model stay old

An independent test of the clients found it. Each `copy.deepcopy` or `torch.save` of an attached model had the weights of the first, unless the model was called in between.

**Cause:** a copy reads the model bit by bit, so it keeps one version until the next call. Nothing tells when it ends.

**Fix:** a copy comes to the whole model only once. So if the version is held for an earlier copy of the whole model, this is a new copy, and takes the newest.

**Weighed:** taking the newest at every copy of the model would mix two versions in a wrapper that comes to one of its parts first. So a copy of a part, or one after another read outside a call, has the version of that read, as the manual now says.

**Test:** `tests/bugs/42-changed-and-served-models/copies_of_an_attached_model_stay_old.py`.
