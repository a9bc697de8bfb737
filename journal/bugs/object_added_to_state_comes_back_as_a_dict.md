# An object that had entered the state came back as a dict

**Found by** an independent test of the adapter. Each restart failed with an `AttributeError` that named no cause.

**Cause.** The job kept the object's `state_dict()`, and not that it was an object's.

**Fix.** It keeps that too. Reading a job runs no code, so it cannot make the object. A process that lacks it gets a stand-in, whose use is refused with the advice to make the object above `epochs()`.
The saved values stay in the job for that launch. An object that an epoch has set to `None` now comes back as `None`.

**Set aside.** Refusing the object as it enters would end runs that never restart. Refusing at the load would end ranks that leave the object to rank 0.

**Cost.** A byte for each entry.

**Test.** The script of this name, and `test_state_decisions.py`.
