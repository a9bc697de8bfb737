# A grown log in another folder was trained twice

See [delaycompress_trains_whole_log_twice.md](delaycompress_trains_whole_log_twice.md).

**Since 0.8.0** [a file is the hash of its bytes](../file-identity.md). The script is open. Outside the contract, and trained again.
