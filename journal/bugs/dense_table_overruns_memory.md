# A dense table inside the memory limit took its server to 1.5 times its memory

**Found by** an independent test of the core.

**Cause.** A declaration reserved the table alone. A server also holds an arriving slice and the round's sum, each as large as the weights.

**Fix.** A declaration needs room for those too, and for those of the dense tables that exist. Manifests say so with `reserves_rounds`, so older logs replay as they ran. A restore is measured as before.

**Cost.** The largest dense table without optimizer state is a third of what it was, and under Adam three fifths.

**Tests.** `Tables.ADenseTableNeedsRoomForItsRoundsToo`, and the script of this name.
