# Binding an attempt's content to its ID

## The problem

At 2c5c32f an attempt's ID was two nonces. The orchestrator sent the fields to the helper and to the silos separately, and
nothing tied the two copies together. Told that a bank had 1 row, the helper masked its opening with stream words that the
bank had used as pads, and eight aborted attempts gave all 512 activations of a row. The helper also took the step number,
the participants and the dealers on trust.

## Options

| Option | Verdict |
|---|---|
| The helper announces every attempt to the silos too | A second message per silo and step. With 1,000 silos the coordinators' per-silo work already limits the rate |
| The ID is a hash of all fields | Parties with different fields then share no seed and no mailbox, so nothing leaks. But a lie only stalls the step, and nobody reports it |
| That hash, and the helper's signature | A signature check per silo and step. It would add protection only against a silo that colludes with the orchestrator, which the hash already defeats |
| That hash, and a MAC under a key of the helper and the silos | Chosen. No new message, and two hashes per silo |

The first design took the MAC key from the session. A silo can briefly hold one connection of an old session and one of a new
one, and would then have halted for no reason. The key now derives from the helper's storage key, the job and the silo names.

The helper keeps its open proposals as one chain. So two plans for one record are never open together, and each proposal is
checked against a head that the helper derived itself.

## The seeds that silos get

`Release` carried the root seed of all three payloads, because a record names that seed's fingerprint and silos check it.
Sending only the derived seed would have lost the check. A new field in the record would have changed the encoding, and so the
hashes, of stored records. The root for "state" and "gradient" therefore stayed as it was, and a record now names a second root
that masks only "released". A server tells the two record versions apart by trying both fingerprints. An older release finds
neither its own, so it refuses a new chain instead of unmasking it wrongly.

The mask on the row weights derived from the state's seed. It now derives from the key that each server shares with the silos,
which also lets a dealer know it before the previous step has committed.
