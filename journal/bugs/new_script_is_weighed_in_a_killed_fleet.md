# A new script is weighed as a rank of a fleet that was just killed

Found by an independent test of the fixes, before their release. It is open, and 0.8.0 has it too.

**Cause.** The newcomer joins while the killed ranks still count as live, so it takes their first turn, and keeps it once they are declared dead. No fix has been tried yet.

**Test.** `tests/bugs/40-weighing-and-expiry/new_script_is_weighed_in_a_killed_fleet.py`.
