# The automatic clip lets spikes of one size pass

It is what [the fix for smaller spikes](auto_clip_lets_recurring_spikes_pass.md) left, and is open. No norm tells a bad batch that recurs from a rare label.
[A budget for spikes](../rare-norms.md) was built, and deleted after an independent test found that it starved a rare label.

**Test.** The script of this name.
