"""SGD with momentum diverges under a bound with preview=False, at half of the highest rate that
lockstep takes, once one step in twenty is slow.

preview=False is the default above 64 workers. With --control the mode is lockstep.
Kind: broken promise
Needs: plain use (a high rate, and 5% of laggards)
Promise: docs/modes.md, first lines: `paceline mode` switches a running job, "and the learning rate
  needs no change".
Cause: src/core/model/age_damping.h: AgeDamping leaves ages up to 2 undamped in a mature table, and
  only Adam gets MomentumLead. With momentum 0.9, a tenth of late gradients takes away all of the
  damping. That is a guess.
"""

import quadratic
import verdict

verdict.conclude(quadratic.diverges, 1.9, 0.05)
