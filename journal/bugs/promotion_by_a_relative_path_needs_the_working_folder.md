# A promotion by a relative path needed the working folder

An independent test of backups and promotion found it. After `promote ../FILE`, followers were refused once the folder that the command ran in was gone.

**Cause.** The stored path kept its `..`.

**Fix.** It is resolved up to its last `..`, as the paths of passes are.

**Test.** `test_a_promotion_outlasts_the_folder_that_it_was_made_from`.
