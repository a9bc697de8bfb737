# A log that log4j rotated was trained twice

See [delaycompress_trains_whole_log_twice.md](delaycompress_trains_whole_log_twice.md).
