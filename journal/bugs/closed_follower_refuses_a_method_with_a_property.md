# A closed follower refused a method with a property

**Found by** an independent test of the fixes for 0.9.0. A served model's method raised if it named any property.

**Cause and fix.** As for [a method that names a layer](closed_follower_refuses_a_plain_method.md).

**Test.** The script of this name.
