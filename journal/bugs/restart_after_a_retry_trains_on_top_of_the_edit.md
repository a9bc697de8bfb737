Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A restart after a retry trains on top of the edit

**Open. Found by** an independent test of the fixes. An epoch retries a loop after a caught error, makes a named edit, and crashes. The restart trains a list again on top of the edit, if the error came before the first gradient, or if another loop followed the retry. It is then refused at the edit.

**Cause.** A restart's loop is compared with the earlier loop of the same number, and a retry takes a number. A try with no gradient has no record, and later loops are compared with the one before them.

**Weighed.**

- Letting the whole retry stand for a try with no gradient. That try looks just like a peek at the first batch, or a loop that scores and breaks. A restart would get no batch there.
- Comparing with later loops' records, each used once. A restart may rightly train in an early loop what the first launch left to a later one, and the ranks' numbers for their loops would have to follow the match. That needs a record of which loop is a retry of which, and only the script knows that.
- Letting it pass the edit. The refusal comes after the harm, and for good, but without it the wrong weights go unnoticed.

**Test.** The script of this name.
