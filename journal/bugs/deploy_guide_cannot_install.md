# The deployment guide's install step failed

Found by an independent test of the operator's tools. In a new clone, `./dev build && cmake --install build` failed for want of the library.

**Cause:** `./dev build` named two targets as two arguments, so the second went to CMake as an option. Every test builds all targets first, which hid it.

**Fix:** both are in the one argument.

**Test:** `tests/bugs/24-operator/deploy_guide_cannot_install.sh`.
