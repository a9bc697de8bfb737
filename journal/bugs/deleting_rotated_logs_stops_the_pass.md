# Deleting a trained archive had the next one set aside

See [delaycompress_trains_whole_log_twice.md](delaycompress_trains_whole_log_twice.md).
