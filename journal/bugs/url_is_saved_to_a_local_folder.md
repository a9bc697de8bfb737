# A checkpoint to `s3://...` landed in a local folder

**How it showed.** `checkpoint` and `export` to `s3://bucket/monday` said that they had written it. They had made a folder named `s3:`, which ends with the pod.
`up`, `init`, `credentials`, `local_cluster(folder=...)` and a job file's `data_dir` did the same. The commands that read said only that a file was missing.

**Cause.** To the system a URL is a relative path with a doubled slash, and we create missing folders.

**Fix.** `RequireLocalPath` refuses it. Every option that names a path has it as its check, and so have the job file's paths and the library's calls. Python asks the library, so the rule exists once.

**The rule.** Looking for `://` is not enough. `Path("s3://b/k")` is already `s3:/b/k`, and scripts often make their arguments absolute, which gives `/home/ann/s3:/b/k`. Our own `job_path` did.

| Weighed | Why not |
|---|---|
| A list of schemes | fsspec has dozens, and chains them as `simplecache::s3://` |
| A scheme only at the start | Misses the absolute form |
| A scheme anywhere | Locks users out of what 0.7.0 saved under `s3:`, and of any folder that ends in a colon |
| A check where folders are made | Readers would still say "missing", and `init` would write the URL into a job file |

So a folder name that is shaped like a scheme is refused at the start of a path, and elsewhere unless that folder exists. What is left: where 0.7.0 has made `s3:` already, the absolute form still leads into it.

**Test.** `tests/python/test_paths.py`.
