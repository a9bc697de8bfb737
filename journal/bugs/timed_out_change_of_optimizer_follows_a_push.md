# A change of optimizer that had timed out could follow a later push

- **Found by:** an independent reading of the client.
- **How it showed:** It did not, outside a test. The change and the step went in one beat, and a round applies its steps first.
- **Cause:** Steps waited only for abandoned writes that had an upload.
- **Fix:** They wait for every abandoned write, and so does `close()`.
- **Test:** `Commands.StepsWaitForAnAbandonedWriteThatHasNoUpload`.
