# A moved job was lost in a power cut

See [copied_data_is_not_synced.md](copied_data_is_not_synced.md).
