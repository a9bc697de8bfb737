# A checkpoint amid large steps took the primary past its memory

**Found by** an independent test of the core. With no fault, one replica reached 406 to 428 MB of 400.

**Cause.** A replica that lends an image may [hold its rounds back](../room-for-rounds.md). A backup then skips further rounds, but a primary went on sealing them, and they piled up in its queue.

**Wrong guess.** That a backup takes in one round too many. Making it leave room for the next changed nothing: 366 to 401 MB.

**Fix.** A primary that holds rounds back seals no more once its queue is full. If that lasts, the coordinator names another. Eight runs then peaked at 361 to 374 MB.

**Test.** The script of this name. It is a race, which the old code lost in about half of the runs.
