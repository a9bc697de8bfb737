# A subgroup's collective in a pass waited for ever for a peer with no batch

It was on record as a known issue.

**Cause:** a late peer looks like a helper that takes no batches, so the call was let through. The peer was refused only if it made the call too.

**Fix:** at its loop's end, a rank raises if it was taken for a helper. The waiting rank then fails as for any peer that has died. Collectives are now caught as methods of
`ProcessGroup`, so `from torch.distributed import all_reduce` no longer passes by. To wait for the peer before the call would hang beside a true helper.

**Test:** `tests/python/adapter/test_loop_collectives.py`.
