# With staging memory full, one worker saved a step in 20 s

**Found by** the simulator, seeds 113142 and 168255. It is the symptom of old-C4.

**Cause.** In async, steps queued for turns and memory by their age. Six workers kept eight steps each in the queue, so one that waited for each ticket waited behind 48.

**Fix.** A step joins the queues only once its worker's earlier steps are staged. Until then it ranks last, and takes only room that nobody else wants.

**Test.** `MemoryGrants.ReachAWorkerThatWaitsForEachTicketAsOftenAsTheOthers`. Without the fix that worker saves an eighth of the others' steps.
