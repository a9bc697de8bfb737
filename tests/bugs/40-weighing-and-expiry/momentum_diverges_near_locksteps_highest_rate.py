"""Under a bound, SGD with momentum diverges at a rate of 3.6. Lockstep takes up to 3.8.

With --control the mode is lockstep.
Kind: broken promise
Needs: plain use (a rate near the limit, and one slow step in five)
Promise: docs/modes.md: `paceline mode` switches a job, "and the learning rate needs no change"
Cause: the lead spreads an old gradient over more clocks, but leaves its first move as it was.
"""

# Open: broken promise.
import quadratic
import verdict

verdict.conclude(quadratic.diverges, 3.6, 0.2)
