# Going on without a late shard

## The problem

A host's workers compute once it has every shard's part of the preview. In the traces of 400 workers on 26 and 32 shards, the median part was at its relay 32 to 40 ms after the release, and the last one after 99 to 103.
The late parts came from machines that lose their cores to other tenants. [Moving their primaries](stuttering-servers.md) never settled. With 800 workers the transfer took 88 ms of a clock of 189.

We had turned down using the late shard's last preview, for its loss and for want of an argument for P2. Neither had been looked into.

## The loss

We imitated 400 workers for 150 clocks, with the race's settings. Each example stood for eight. The tower's blocks were dealt to 32 shards, of which three were late in every clock: their blocks were a clock old, and their hot rows three.

| final loss; share of the pass to the target | DCN, seed 101 | seed 102 | DLRM, seed 101 | seed 102 |
|---|---|---|---|---|
| No shard is late | 0.48496; 0.651 | 0.48517; 0.656 | 0.4891; 0.95 | 0.4906; never |
| Three at random | 0.48510; 0.658 | 0.48535; 0.678 | 0.4869; 0.76 | 0.4842; 0.75 |
| Always the same three | 0.48518; 0.655 | 0.48566; 0.669 | 0.4862; 0.87 | 0.4931; never |

On DCN that is 0.03 to 0.10% of loss, and 1 to 3% more examples, where a whole tower that is a clock old costs 4%. The DLRM's noise is larger than any effect. Four late shards of 32, which the rule allows, were not imitated,
but 16 real workers later [passed the gate](gate-of-loss.md) with one shard of eight always late.

## The rule

A relay keeps each shard's latest part, of whatever wave. Once no more than an eighth of the shards lack, they get a quarter of the time that the others took. Then their last parts stand in. With fewer than eight shards,
one stands in only where the relay would have left that shard out, and the worker would have read the committed towers.

The worker decides whether an older part keeps P2, and otherwise asks the relay to wait as before:

- Its minimum must be within the step's bound.
- It must hold the reader's acknowledged steps. The primary says, for each of the host's members, below which clock its towers hold them, saved or hinted.
- It must be from after the reader's last barrier, pause or assignment, and after the last rollback or change of tables.
- Only its towers count. A hot row may have been cold in the reader's own step, and so lack it.

The read reports the oldest version, as always. For the damping of old gradients, an older part adds only its share to the tower's age.

## Requests in the hints' packets

At the release each relay asked every primary for the preview, just before half of the hosts sent their hints. That is 6,400 packets at full size, and as many acknowledgements, in the links' busiest moment.
The request now leaves in the packet of the host's hint, often long before the release, and the primary answers as soon as it has made the preview.

## What each gains

`crowd` is a quarter of the race with 800 workers, with links and packets that are four times as slow. It ran on a quiet machine of 32 cores, two runs side by side, for 9 s each, with switches in one build.
For the stalls, a script froze each server's replicas in spells of about 25 ms: two servers for a quarter of the time, and the others for 3%.

| | goodput in three runs, % | ms from the release until a worker has its preview: medians | with stalls, % | ms |
|---|---|---|---|---|
| Before | 30.3, 30.3, 33.1 | 79, 71, 67 | 27.0, 30.5, 28.7 | 85, 80, 79 |
| **With all of this and of [the coordinator's load](one-release-a-host.md#observers)** | **36.4, 35.8, 35.2** | 56, 56, 56 | **37.8, 35.5, 36.7** | 55, 60, 55 |
| That, but no older parts | 32.6, 34.2, 34.9 | 62, 54, 59 | 34.7, 32.1, 33.7 | 65, 69, 67 |
| That, but requests by themselves | 34.1, 35.3, 34.7 | 61, 57, 60 | | |

So older parts gain a tenth with stalls, where 0.7 of a preview's 16 parts were older. Without stalls 0.4 were, and the gain of 5% is hardly beyond the noise. So is the 3% of the shared packets.
The model has no delay on its links, and its tail is far shorter than the real machines' was.

## Not built

| option | why not |
|---|---|
| Hints to a backup too | It doubles the upload and the packets that every wave waits for |
| Moving a late part on by its last difference | A read would no longer be whole steps |
| No receipt for a hint | The receipt carries TCP's acknowledgement, so it saves about one packet in twelve, and the watch on primaries goes by receipts |
| Fewer primaries for the tower | With 16 of 64, each takes in 8 MB a wave, which is 40 ms of its link |
