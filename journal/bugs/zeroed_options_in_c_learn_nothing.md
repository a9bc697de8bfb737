# Zeroed options in C learned nothing

**Found by** reading. A C program that left `lr_scale` out of its push options, or out of a tuning, had every step saved at the rate 0. C++ and Python take 1.

**Fix.** 0 is refused before the push, and `PACELINE_ZERO_SCALE` says that it is meant. Taking 0 for 1 would have begun a warm-up at the full rate.
A flag beside the field would have grown a struct that callers allocate.

**Cost.** A C program whose schedule reaches 0 must write the constant there.

**Test.** `CApiTest.AScaleThatWasLeftOutIsRefused`.
