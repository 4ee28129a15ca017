# Tables in S3

## Problem

`--data` took only local paths, and banks keep their exports in object storage.

## Options

| Option | Assessment |
|---|---|
| Give every reader a PyArrow file system | Not built. The checks for staged parts, commit logs and changed files use local metadata, so each would exist twice. Both passes and every rebuild of the cache would need the network |
| Copy to a temporary directory | Not built. Each restart would download and prepare the whole table again |
| **Chosen:** a copy in the cache, through `pyarrow.fs.S3FileSystem` | One reader and one set of checks. It costs the table's size on the disk |

A child process downloads, so PyArrow stays out of the silo. It renames a complete directory into place, after a second listing has
shown the same objects. Modification times have a resolution of one second, so the listing holds ETags.

A plain copy would have lost one check: a partition of a Delta Lake table shows its format only in a parent directory. The download
therefore looks for such logs above the key, and copies them as empty files.

`S3FileSystem.from_uri` was not used. It accepts a secret key in the URL, which would reach process lists and logs.

## Limits

- A restart needs the bucket, even with a complete copy. Using the copy unchecked could start a new run on old rows.
- `check` shares the copy. If the objects change during a run, it replaces the copy, as if a local file had been overwritten.
- The tests use Moto's server. By hand, `rclone serve s3` 1.73, which checks signatures, gave equal copies and the expected error for a missing key, a missing bucket, a wrong
  secret key and a stopped server. Amazon's own service, instance roles and profiles were not tested.
