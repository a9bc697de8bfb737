# One message stopped the job

**Found by** an independent test of the ports and certificates. A beat named an upload that was never staged, with a placement epoch from the future. Every round was abandoned from then on.

**Cause.** When a primary lacks a slice, the coordinator voids all receipts and trusts the next beat with a newer epoch. Nothing bounded how often one client could be wrong.

**Fix.** The primary names the sender of a slice that eight rounds have lacked, with no attempt to stage it in between. That sender's requests are dropped and its beats refused, so it dies and is forgotten like any silent client. Refusing epochs from the future would have cured this one message, but not a sender that stays and follows the epochs. A first version counted every round that lacked the slice, and the simulator's seed 266 had it refuse an honest worker: primaries that are short of memory can lose one step again and again.

**Cost.** One field in a replica's beat.

**Test.** `tests/bugs/22-ports-and-certificates/one_beat_stops_job.py`.
