# A slow export replaced a key that was filled and promoted during its upload

Reading the code found it. An independent test also saw that the notice's name, `FILE.VERSION.partial`, is the draft of an export to `FILE.VERSION`, which was then deleted.

**Cause.** It asked the job before it sent its parts.

**Fix.** It asks just before it completes the upload. The notice is `FILE.replacing-VERSION.partial`. A whole second export and its promotion would now have to fit into that completion, and followers would then tell.

**Test.** `test_an_export_spares_a_key_that_is_filled_and_promoted_during_its_upload`, and the test after it.
