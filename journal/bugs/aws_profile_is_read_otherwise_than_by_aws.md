# A profile was read otherwise than by AWS's tools

Reading the code found it. A pass and a checkpoint could go to different servers.

**Cause.** Its `services` section was ignored. And in a process that ignores SIGCHLD, every `credential_process` counted as failed.

**Fix.** The section is read, and with no exit code the output decides.

**Test.** `test_a_profile_is_read_as_by_the_tools_of_aws`.
