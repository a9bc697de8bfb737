# A move that no coordinator had heard of was said to go on

**Found by** an independent test of the operator's tools, with the operator's machine cut from the active coordinator's alone.

**Cause.** A standby answers a request for a status, which carries the move, and does not pass it on. At its timeout `drain` or `move` said that the move goes on, whoever had answered.

**Fix.** If no active coordinator has answered, the command says so, and to ask again.

**Test.** The script of this name.
