# Where the time goes at full size

## The first question

No run with PyTorch has had 800 workers on a core each, and previews have not run on a fleet since their fixes. One machine cannot say what the slowest of 100 trainers and 64 servers costs.
So: **with today's defaults, how long does one pass take on 800 workers and 64 x 3 replicas, how far is that from the machines' limit, and where does the rest go? What do previews, early rows and
rounding change, and do they still make bursts of loss? How do both stand against the rival with 400 workers?**

The smallest cluster that answers it has 100 trainers of 8 cores, 64 servers of 6 and a referee. Its two halves then run the races with 400 workers side by side.
