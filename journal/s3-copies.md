# The copy of a table in S3

**Problem.** The download rebuilt a directory from Arrow's file entries, and lost empty markers and the options file. Arrow's client ignored the proxy and the CA, reported failures only as text,
and could return stale memory after a short response. A location had one copy, which any start replaced.

## The client

| Option | Result |
|---|---|
| Pass Arrow each setting | The project would parse `NO_PROXY` and profiles, and still classify errors by text |
| boto3, or s3fs | Both add layers that a listing and a download do not need |
| **botocore** | Resolves credentials, profile, endpoint, proxy and CA. One listing has the sizes and ETags, where Arrow needed a request per object |

botocore ignores `AWS_REGION` and the system's CAs, which 0.3.0 used, so the client passes both.

## Which copy a run reads

| Option | Result |
|---|---|
| `check` downloads elsewhere | A restarted silo still deletes its rows, and so does an agent's next run |
| A begun run keeps whatever copy it has | A wrong copy, downloaded after a disk loss, would stay forever |
| Store the copy's name when the run begins | 0.3.0 stored none, and its copy may have been replaced already |
| **One copy per version, selected by the run's table digest** | The digest is already stored and the scan cached, so a restart reads no row |

Removal needs to know who uses a copy, because an agent's runs share one cache. Each state directory leaves a file with its relative path. A symbolic link was rejected, because a backup that follows links would loop.

A begun run still lists the bucket once, without a retry, to warn of a changed export. Otherwise an operator who reused a state directory would take the old rows' model for a new one.
