# Two restores at once brought back an older cursor

**Found by** an independent test of the operator's tools.

**Cause.** A restore sent a name's outdated row of the archive, and then its newer record. A second command's outdated row could land after the first one's record.

**Fix.** Outdated rows are not sent, so the order no longer matters, and no rule of the ledger changes.

**Tests.** `Restores.NoRowOfTheArchiveIsSentWithTwoValues`, and the script of this name.
