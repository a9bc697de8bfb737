# Buckets

A trial of Paceline on a made-up team's daily pipeline met this first: such data and backups live in S3, and every URL was refused.

## One interface

The formats need little: read a range, append and publish, list, and tell a size. `Location` gives those for a disk and for a
bucket. It is a type of its own, although `std::filesystem::path` would carry `s3://` through unchanged, so that the compiler finds each
call that would take a URL for a folder. Series, chains of increments and all checks of damage are the same code for both.

What differs is how a whole folder appears and goes, and that is `Shelf`.

| how a checkpoint appears in a bucket | verdict |
|---|---|
| Write it to a disk, and upload it | The simplest, but a pod's disk is smaller than its model |
| Upload under a draft's name, and copy | A copy is no rename: it takes as long again, and is not atomic |
| The index last | Whole or absent. But a series cannot tell a cut-off upload, which it must skip, from a lost index, which it must not |
| **The index last, and a claim beside the folder meanwhile** | Chosen. It is the claim of file systems without locks, made with `If-None-Match` |

An export does go through a disk. Its header must count the rows first, and then the rows of all tables come mixed, while an object
must be sent in order. Checkpoints in a bucket share no rows: a copy on the server costs the full price, and a reference to an older
folder would break when that is removed or copied alone.

## A request may take effect though it fails

The tests put a relay before MinIO, which fails each request before it lets one through: with a 503, a lost reply, half a reply, or a 200
that holds an error. Three requests needed thought.

- A claim whose reply is lost is refused the second time. So it carries a random mark, and is read back.
- Completing an upload twice may give `NoSuchUpload`. The object carries such a mark too.
- An index that seemed to fail may still arrive. So once it has been sent, the writer never cleans up.

Code that took any error for damage was wrong for a bucket. A series asks twice whether an old checkpoint opens: to set it aside if it holds
lost steps, and to remove it. An outage during only the first would have removed it. `Unavailable` now passes through, and removal
asks the first question again. For the same reason an outage ends a `FilePass`'s loop, where an error of a disk only sets a file aside:
every file would be set aside, and the loop would end as if it were done.

## "Saved" means that the bucket has it

A review found that a 200 whose body ended early counted as success. S3 sends the status of a completed upload first, and then only whitespace
until it knows the result. `export` said "Wrote" with no object, and `checkpoint` left an index without its shard. Now a write counts only if
its reply has an ETag, and an upload in parts only once the object has been read back with its writer's mark and its size. That costs one request an object.

The same review found that `--keep` could remove the checkpoint that a rollback was loading. Each now puts up a notice and then looks for the other's.

| the size of parts | verdict |
|---|---|
| Start at 5 MiB, and double after each thousand | Needs no size ahead, but Cloudflare's R2 refuses parts that differ |
| One large size | A checkpoint holds a part for each shard, so 64 MiB would be 4 GB for 64 shards |
| **Equal, from the image's number of pieces, with twice the room** | Chosen. They stay at 5 MiB up to 24 GiB a shard |

Each PUT carries Content-MD5, without which a bucket with Object Lock takes nothing. Trying one showed another fault. Such a bucket keeps versions,
and MinIO then lists a removed checkpoint's folder for ever, which a series took for a damaged checkpoint. So listings now ask for objects, and not for folders.

## Keys

`checkpoint --every` outlives temporary keys, and a process cannot read its environment again.

| option | verdict |
|---|---|
| AWS's C++ SDK | Debian 12 has no package of it |
| Our own clients for STS, SSO and the metadata service | Three more protocols, which no test here could try against the real thing |
| **The profile's keys or its `credential_process`, read again when the server refuses them** | Chosen. `aws configure export-credentials` turns any role into such a process, and no clock or expiry date is involved |

## libcurl

Debian 12's libcurl 7.88 signs the address as it stands, and later ones put it in canonical form first. We send the canonical form, and the tests
of odd keys, paging and wrong settings passed with 7.88, 8.5 and 8.23. It brings 23 more libraries into the program, and about 7 ms to its start.
The servers' program does not load it.

A `HEAD` that is refused does not say why, so a size is asked for by reading the first byte.

## Passes

The first version used s3fs, whose every open is a `HEAD`. A revoked key then looked like a forbidden file, so all files were set aside and the loop
ended as if it were done. A second way to the same end was that our `InvalidArgument` is a `ValueError`, which the Parquet reader took for damage.
Passes now call botocore for ranges and listings, and nothing else. The C++ client would have saved that dependency, but 800 workers want their machines' roles.

An object's stamp is its size and ETag. The time is left out, since a listing and a `HEAD` need not give it to the same precision. Such a stamp can
come back, unlike a file's, so each read names the version that it wants. Parquet is downloaded once for its first read, which
would otherwise fetch it twice, to decode and to hash.

Each worker still lists for itself. 800 idle workers that looked twice a second would make 1,600 requests a second for each page, so a
waiting loop backs off to 30 s. A lease for one lister was not built.

## What it costs

MinIO ran on loopback with two threads, on a machine that was loaded several times over, so this shows growth and not speed. The job had one shard,
so the larger checkpoint is one object of 5.6 GB. Every restore and load was compared with the job on a sample of rows. One run each, in seconds:

| | 0.56 GB, disk | 0.56 GB, bucket | 5.6 GB, disk | 5.6 GB, bucket |
|---|---|---|---|---|
| `checkpoint` | 1.4 | 1.9 | 13.8 | 16.7 |
| `restore` | 2.9 | 3.0 | 19.6 | 36.7 |
| `export` | 3.3 | 5.5 | 25.1 | 47.7 |
| `load_export` | 1.8 | 1.4 | 24.2 | 45.9 |

`checkpoint` held 85 and 130 MB for the bucket, against 29 MB for the disk.

A pass over 88 MB of Parquet with empty steps took 3.3 to 3.4 s from the bucket and 1.2 to 1.4 s from the page cache, in three runs each.
Over 883 MB it took 21 to 30 s and 6.9 to 8.1 s. TLS, temporary keys and `--every` were tried once by hand. Nothing was run
against Amazon, or with a real network's delay.

With both checksums and with botocore, again on a loaded machine and with one run each, in seconds of the client's CPU:

| | 26 MB, disk | 26 MB, bucket | 264 MB, disk | 264 MB, bucket |
|---|---|---|---|---|
| `checkpoint` | 0.05 | 0.16 | 0.13 | 1.18 |
| `restore` | 0.14 | 0.23 | 0.56 | 1.18 |
| `export` | 0.06 | 0.20 | 0.42 | 1.46 |
| `load_export` | 0.03 | 0.07 | 0.27 | 0.55 |
| A pass over 31 or 306 MB of Parquet | 0.17 | 0.38 | 1.51 | 3.22 |
