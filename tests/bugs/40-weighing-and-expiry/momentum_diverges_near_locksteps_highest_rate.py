"""Old gradients narrow the range of stable rates. SGD with momentum takes a rate of 3.6 in
lockstep, and can diverge at it under a bound, with one slow step in five. Half of it is stable.

With --control both runs are in lockstep.
Limit: docs/modes.md (Choosing a mode)
"""

import quadratic
import verdict


def main():
    return quadratic.diverges(3.6, 0.2, mode="lockstep") or quadratic.diverges(1.8, 0.2)


verdict.conclude(main)
