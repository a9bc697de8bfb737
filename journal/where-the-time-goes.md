# Where the time goes at full size

## The first question

No run with PyTorch has had 800 workers on a core each, and previews have not run on a fleet since their fixes. One machine cannot say what the slowest of 100 trainers and 64 servers costs.
So: **with today's defaults, how long does one pass take on 800 workers and 64 x 3 replicas, how far is that from the machines' limit, and where does the rest go? What do previews, early rows and
rounding change, and do they still make bursts of loss? How do both stand against the rival with 400 workers?**

The smallest cluster that answers it has 100 trainers of 8 cores, 64 servers of 6 and a referee. Its two halves then run the races with 400 workers side by side.

## The second question

The fast options needed a third more clocks than exact reads, whatever the shards, the quorum or the early rows. **Is that the previews, the rounding or the missing clip? And in which hop do
the 130 ms pass between a quorum's pushes and the next read?** Only a fleet has the late steps and the hops, so we ask 400 workers and 16 servers, for 20 s a run.
