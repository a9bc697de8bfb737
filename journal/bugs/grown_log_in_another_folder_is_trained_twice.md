# A grown log in another folder was trained twice

See [delaycompress_trains_whole_log_twice.md](delaycompress_trains_whole_log_twice.md).
