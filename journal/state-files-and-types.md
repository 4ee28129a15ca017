# One state file class, named rules and failure kinds

Three kinds of decision were repeated across modules, each time slightly differently. None of these changes alters a digest or a stored byte, and none was timed.

## State files

Eleven modules wrote a BLAKE3 hash and a value. They had five write sequences: two through a temporary file, `write_bytes` with two fsyncs, `pwrite`, and a buffered
write with a truncation. The reader returned empty content for a corrupt file, so most owners learned of corruption from the MessagePack decoder's error.

| Option | Result |
|---|---|
| One policy for all: a corrupt file is missing | Wrong. A corrupt `failed-check.v1` must count as a failure, and a corrupt `deferred-plans.v1` as lost plans |
| Two classes, required and optional | `own-metrics.v1` and a verification's snapshots tolerate every read error, but only a full disk on a write. Neither class fits |
| **One class that raises only `StorageError`, with the subclasses `CorruptFileError` and `DiskFullError`** | Chosen. Each owner names what it tolerates |

`StateFile` has two writes. `replace_value` is atomic. `overwrite_value` needs no space for a copy and one fsync less, for a final plan, which is written in a step,
and for large snapshots. It encodes after a gap for the hash, so a snapshot is not copied again. `finished.v1` and `table-digest.v1` are no longer truncated before
their write, so the simulated full disk now reaches them.

`head.v1` keeps its own code, because it has two slots and defers its fsync. So does the row cache, whose checksums are keyed.

## Rules

About 35 comparisons like `setup_version >= 3` said when a behaviour began, and not what it is. Nine different rules began with version 3. Each is now a property of
`RunRules`, and a test refuses a comparison with a number anywhere else. No release wrote the versions 3 and 4. They stay, because dropping them would
remove no rule: 1 and 2 lack those rules, and 5 has them.

A silo that had assumed the wrong version raised a subclass of `HaltError`, which one caller caught. `Silo.run` now returns a `VersionChange`.

## Failures

The orchestrator counted retries by the prefixes `unexpected ` and `transient `, and compared two whole sentences. `Failure.kind` replaces them, and the texts are unchanged.
The comparison had also guaranteed that a refused plan's reason, which is logged without the silo's name, was not the silo's own text. So the orchestrator now
replaces that reason.

## Remedies that deleted a file

**`finished.v1` of 0.2.0** does not say that the release [omitted a validation](release-step.md#the-omitted-validation). Each coordinator now converts it at start-up into
what this release would have stored. The file is recognized by its lack of `may_reopen`. The chain does not show whether banks have validation files.

| Reopen | Result |
|---|---|
| Every old end without a validation | A late silo of any finished run without validation rows would wait for `--absence-timeout`, and a restarted helper for the orchestrator |
| When a hello shows validation rows | Needs an agreement between the coordinators, which [failed before](bugs/ended-run-lacks-omitted-validation.md) |
| **With `validation_fraction`, an earlier validation, or an explicit `run.release_step`** | Chosen. Both coordinators know these alone |

Two runs that d26514a had released without a bank, one with `validation_fraction` and one with a validation file, got their validation.

**`status.json`** names another node only if that node ran in the directory, whose logs are then mixed. Removing the file only hid that. An empty directory is restored from the other parties.

## Not done

- **All durations in one file.** There are about 170, and most relate to no other. Tests patch them in their modules. `test_durations.py` checks the nine relations between modules instead.
- **A message union per link.** The handlers already refuse a message that they do not expect. A union per link would refuse it earlier, but the decoder is chosen before the hello shows the link's kind.
- The monitor still recognizes a validation by the status detail `validating`.
