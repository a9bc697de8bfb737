# A `table drop` that had timed out ran much later, and took another table

**Found by** a lead from an independent test of the core, followed on the real programs.

**How it showed.** The drop timed out while the coordinators were paused. The operator dropped the table again and trained a new one of that name, or kept the old one and
trained it on. When the standby woke, the table went, with its saved steps.

**Cause.** A client that hears no coordinator sends its beats to all of them. They waited in the paused standby's socket, and it passed them on as if they were new.
Any command could come back so, a mode, a rate or a rollback too.

**Fix.** The coordinator notes the job's version when it first hears a client, and again after a silence of 2 s. It runs no command from a beat that has not seen that version, or
the last drop, change of a table or rollback. A client that is still there passes with its next beat. One that has gone passes only if nothing has been committed since.

| Also weighed | Why not |
|---|---|
| Refusing a drop of a table that was declared after it | It leaves the table that was kept, and every other command |
| Holding back a beat that has not seen the last command of anybody | A script that sets the rate at every step would starve all other operators |

**Cost.** A command that is under way at a takeover waits for one more beat, at most 0.1 s.

**Tests.** The script of this name, and `LateDrop.*`.
