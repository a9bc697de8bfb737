# CI failed for want of disk

Found by CI, at d573471f, which had just passed in a fresh clone. Five stages failed, and the output that was kept says `No space left on device`.

**Cause.** The machine had 23 GB free, since old checkouts lay on it. A fresh clone takes 19 GB, of which 13 are two releases of PyTorch. Each cluster of a test takes 370 MB more while it runs.

**Fix.** The old checkouts were removed, and the README says how much a run needs. The output of the six failed C++ tests was not kept, so that they had this cause is an inference: each starts a cluster.
