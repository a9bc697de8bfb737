# A reshard overtook a drain

Reading the code found it. `drain` said that no shard depended on a host which had the new servers, or was to get them.

**Cause.** A server that a reshard leaves behind looks as if it had given up its slot.

**Fix.** The command fails if the layout has changed meanwhile, or a prepared or running reshard has replicas there.

**Test.** `test_a_host_that_a_reshard_will_use_is_not_called_drained`, for the second.
