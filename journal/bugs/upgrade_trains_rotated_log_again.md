# After the upgrade, a rotated log was trained again once it was compressed

Found by an independent test of the upgrade from 0.3.0.

**Cause:** a compressed file is compared with the lengths of its family. 0.3.0 kept no family, so each of its lengths stood for a family of its own.

**Fix:** their family is unknown until the file is listed, and a compressed file is compared with the latest 32 of those too. The bytes decide.

**Test:** `FileHistory.ALogThatAnEarlierReleaseTrainedIsKinToACompressedFile`. The case itself was run again with both releases.
