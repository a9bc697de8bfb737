"""A StopIteration from a Dataset's __getitem__ ends the loop over a Pass as if the pass were
finished, with 70 of 100 items untrained.

A bare next() that finds nothing raises it. PyTorch's own loader ends early too, but a pass knows
that items are left. Other errors are raised. The items come again under the same name, but a script
goes on to its next epoch. In the control, every lookup succeeds.
Kind: lost data
Needs: rare
Promise: D42 (docs/data-sources.md, A DataLoader with workers: each item is trained once)
Cause: python/paceline/_loader_feed.py:LoaderFeed._load lets the StopIteration of
  next(self._results) out, though its sampler never ends.
"""

from torch.utils.data import DataLoader, Dataset

import paceline

import verdict
from skips import skipping

KNOWN = [ad for ad in range(100) if verdict.CONTROL or ad != 35]


class Ads(Dataset):
    def __len__(self):
        return 100

    def __getitem__(self, item):
        return next(ad for ad in KNOWN if ad == item)


def main(job, _, control):
    with paceline.connect(job) as worker:
        loader = DataLoader(
            Ads(), batch_sampler=paceline.Pass("epoch 0", 100, 10, fingerprint="ads")
        )
        try:
            items = sum(len(batch) for _, batch in skipping(worker.steps(loader)))
        except Exception as error:
            verdict.need(not control, error)
            print("raised:", repr(error))
            return False
    print(f"the loop ended with no error after {items} of 100 items")
    return items != 100


verdict.conclude(verdict.on_cluster, main)
