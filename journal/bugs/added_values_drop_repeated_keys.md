# `assign_if` with `added` dropped the values of a repeated key

**Found by** an independent test of the core, in C++. Adding 1, 10 and 100 to one key added 100.

**Cause.** A shard reads the weights under a whole section, adds, and writes them back, so within a section the last value counted.

**Fix.** The client sums the repeated keys of those tables. The servers' rule stays, so stored logs replay as they ran.

**Test.** `LargeAssignment.OrASmallOneSumsTheRepeatedKeysThatItAdds`.
