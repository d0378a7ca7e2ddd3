# The catalog

## Problem

Four million names must map to repository identifiers, with no memory for an idle name, 5,000 creations a second,
and a first read of a cold repository within 5 ms of a warm one. A replica keeps all of its registers in memory.

## Options

Sizes are estimates at 250 bytes per register.

| option | cold lookup | memory | listing by owner |
| --- | --- | --- | --- |
| One catalog replica per group | Loads 16,000 entries | 1 GB once every shard is in use | Reads every group |
| One per owner | Loads the owner's entries: seconds for a million | Follows the largest owner | One prefix read |
| Identifier = hash of the name | None | None | Reads every group; no rename, and identifiers are reused |
| One replica per name | One index lookup | None | Asks every node for candidates, then reads each |

## Decision

One replica per name, validated by the `refs` register of the repository. That register is in every read set and every
barrier already, so validation is free, and a cold request skips the catalog's barrier: a second one would cost 25 ms at
the far site. Creation is one transaction, because an absent `refs` register means "has its original name".

Listing pays for it with a request to every node and two reads per name.
