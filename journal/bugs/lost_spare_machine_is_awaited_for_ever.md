# A spare machine that was lost unused was awaited for ever

It was on the list of known bugs, and stated in the manual. A power cut, even days later, needed `go-on`.

**Cause.** Only machines that had held a slot were retired.

**Fix.** It is [retired after `replace_timeout`](../released-spares.md).

**Test.** `SpareMachines.OneThatIsLostUnusedIsRetiredInTime`, and `OneThatHasYetToStartIsNotRetired` for the exception.
