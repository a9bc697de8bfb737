# A primary with a slow disk queued rounds without limit

**Found by** an independent test of the core. It grew to 1,500 MB with `memory_mb = 256`.

**Cause.** Only backups stopped taking rounds when their log was far behind.

**Fix.** A primary then holds its seal. The coordinator finds it slow, as for any other reason, and names another.

**Cost.** The job waits until then.

**Test.** The script of this name.
