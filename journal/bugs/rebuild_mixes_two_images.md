# A rebuild joined pieces of two images, and lost saved rows

**Found by** an independent test of the core.

**How it showed.** Two disks were empty, and the good replica restarted while they copied it. One copier, paused for that moment, ended with up to a fifth of its rows missing, and
counted as caught up. In two runs of three the other then copied from it, and the two outvoted the good replica.

**Cause.** An image was known by its version alone. With no majority the version stands still, so the other copier made the source freeze that version again. Pieces are runs of
slots, and slots differ after a restart.

**Fix.** Each image has an id, which requests and pieces carry. A source that no longer has that image says so, and the copy starts again. Checkpoints fetch their pieces in the same way.
A release names the id too. Otherwise each of two copiers that start again would drop the other's new image.

**Test.** `Rebuild.StartsAgainIfItsSourceHasMadeAnotherImageOfTheSameVersion`. The tester's script paces itself by sleeps, so it was run but not kept.
