# Hot rows, and the clock of a full-size host

## The problem

At full size 800 workers saved 670 steps a second, and 810 while calm, where 67469cb1 had saved 1,126. No cluster could be had to ask again.

The stand-in is one host of that run: `tallowmere-full` with 16 workers, kept to 8 cores, and a link of 150 MB/s, against 16 shards in memory on other cores. It had a goodput of 35%, and the calm fleet 34%.
Its trace showed a hint of 20 MB going up and a preview of 21 MB coming down between two computes, and reads that waited for their early rows even longer.
