# The header `Idempotency-Key`, and signed requests

## Problem

Only a commit could be repeated after an unknown outcome. A repeated deletion or purge could remove a later repository of
that name (B4), and libcurl repeats requests by itself (B149). The costs below are counted from the code, not measured.

## Ref transactions

The receipt joins the [register of the first ref](idempotency.md), which duplicates share. A transaction has no parent time,
so once that register is full, each keyed transaction asks a majority's archives in one more round trip.

The receipt stays with the repository, because one beside the name would need a transaction across two groups for every keyed write.
A later repository of the name [searches the earlier ones](bugs/b454-keyed-duplicate-in-later-repository.md).

## Catalog operations

A receipt must be found by the requested name. The operation takes effect in a root, which is in another group after a rename.

| option | why not, or cost |
| --- | --- |
| Write the receipt after the operation | A crash between the two repeats the operation. |
| Lock the key before the operation | A crash leaves a lock whose outcome later writes of the root hide. |
| Keep all receipts with the root | A purge deletes them, and the old name stops leading to them. |
| A list of 32 with an archive, as for a ref | Publishing needs a read, a search of the archives and a swap. Names change too rarely to need the bound. |
| Chosen: the root holds its last writer's receipt. Whoever replaces the root or its entry first creates that receipt's register beside the entry of the name. | Three more reads per keyed operation, and one more swap for the next writer. A creation writes entry and receipt in one transaction. |

- A rename publishes at once and clears the root, in two more swaps. Otherwise the repository would depend on the group of its old name.
- A keyed change that changes nothing still writes the root, with the same nonce. Otherwise its duplicate would undo a later change.
- A keyed purge swaps every root of the stack from the value that it read before it looked for the receipt, and starts again if one fails.
- Each keyed request deletes the expired ones among eight receipts of its name. An idle name keeps its last day of receipts.

**Wrong guess:** a creation could keep its receipt in the entry, as the others do in the root. An absent entry is a value that
repeats, so a delayed duplicate would create the repository again after a purge.

## Refusals

No node can exclude that the first attempt waits in a paused node, and a node without a majority cannot look for its receipt.
Every refusal of a request with the header is therefore a 504. `Refquorum-Attempt: refused` keeps the distinction for a client
that knows all of its attempts.

**Wrong guess:** the field `idempotency_key` could keep its 503. libcurl repeats such a commit too. The called node now reads the
body of a refused commit. A body that it cannot read may have the field, so that refusal is a 504 too.

## Commands

**Wrong guess:** the commands could send the header, and omit it after `upgrade_required`. A node of 0.6.0 ignores the header,
so a repetition would take effect twice. They read `cluster_version` once instead.

**Wrong guess:** the rejection of a repetition decides the command. Before cluster version 8 it leaves no receipt, so a first attempt that waits in a paused
node can still delete a repository that is created later. Only a success ends an unknown outcome.

## Signed requests

| option | why not, or cost |
| --- | --- |
| A receipt in a register | These requests exist for clusters without a majority. |
| The map version in the signed body | Changes the documented request, and a pending declaration does not change that version. |
| Chosen: every reachable node stores the receipt before the execution | Two synced peer requests per node. Equal requests that are signed in one second are duplicates. |

**Wrong guess:** every reachable node can store a receipt. A node with a stalled disk sends heartbeats, and blocked all declarations.
Three members of group 0 now suffice, after the timeout of 5 s for each of the two requests.
