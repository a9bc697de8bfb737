# Copies in new partitions passed for one move

**Found by** an independent test of the fixes for files. No day was trained whose file equalled a trained one in a plain folder.

**Cause.** [Equal bytes with more keys](renamed_original_of_a_copy_loses_its_name.md) counted as a move, any number of times, unless that listing had the original.

**Fix.** That is undone.

**Test.** The script of this name.
