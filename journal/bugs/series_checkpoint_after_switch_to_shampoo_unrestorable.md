# A series' checkpoint could not be restored after a table changed its blocks

**Found by** an independent test of the operator's tools. `restore --replace` cleared the job, and then failed with "is now kept in other blocks".

**Cause.** A page with the same bits as in the checkpoint before is shared with it, and was read back with that one's layout mark. The read-through compared only checksums.

**Fix.** The reader takes the layout from the checkpoint's own catalog. Comparing layouts in the writer would have left the checkpoints that
are already stored unusable. Every section is also checked against the catalog, as a primary would check it, before the job is touched.

**Test.** The script of this name.
