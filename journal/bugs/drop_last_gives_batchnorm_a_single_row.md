# `drop_last` gives BatchNorm a single row

Found by an independent test of the fixes. It is open. Between two Parquet files whose time zones have other names, a batch may have one row, on which BatchNorm raises at each launch.

**Cause.** [Such a batch ends with its file](batch_across_files_drops_a_time_zone.md), and [is no longer skipped](drop_last_skips_the_ends_of_unlike_files.md). Zones are compared by name.

**Why those fixes stay.** A whole batch needs either changed hours or skipped rows, and both were silent. This error is loud, and `columns=` avoids it.

**Test.** `drop_last_gives_batchnorm_a_single_row.py`.
