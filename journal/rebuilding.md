# Rebuilding a replica under load
