# Garbled lines of a damaged gzip file were trained

**Found by** an independent test of the passes over files. A flipped bit showed only in the last piece.

**Cause.** Lines were handed out before their stream's checksum was reached.

**Fix.** A worker first unpacks the file, and hands out only pieces within sound streams.

**Cost.** Each worker unpacks each of its compressed files twice, and nothing is trained of a stream that is cut short.

**Test.** `damaged_gzip_trains_wrong_lines.py` in tests/bugs.
