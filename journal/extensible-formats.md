# Extensible formats

**Added fields go into a table in front of the unchanged postcard bytes.** Data of 0.1.0 is then already valid, so the
upgrade replaces one 23-byte file. A value without an added field costs no byte and at most 190 instructions more.

## Problem

One version number was compared for equality on disk and between peers, and postcard is positional: any new field
needed a stop of the cluster and a rewrite. Encoded bytes are also inside keys (votes), register values (catalog entries,
roots, receipts, the map), undecided votes and digests, and must be equal on five replicas.

## Options

Bytes, and instructions to encode and to decode, for a one-ref Accept and a barrier request with their envelopes, and a
stored register. Cachegrind, difference between 2,000 and 1,000 iterations, release build with thin LTO, glibc's
allocator included. All use the existing serde derives.

| Encoding | Accept | Barrier | Register |
| --- | --- | --- | --- |
| postcard 2.0, not extensible | 136 B, 1,866 + 2,694 | 54 B, 787 + 944 | 48 B, 714 + 801 |
| **postcard with a table** | 136 B, 1,870 + 2,880 | 54 B, 881 + 1,030 | 48 B, 839 + 951 |
| The same, one added `u64` set | | | 56 B, 2,083 + 1,419 |
| CBOR with field indexes (serde_cbor 0.11) | 220 B, 3,899 + 8,507 | 111 B, 3,277 + 4,590 | 97 B, 1,401 + 3,770 |
| MessagePack with field names (rmp-serde 1.3) | 369 B, 5,805 + 10,616 | 198 B, 3,960 + 5,955 | 170 B, 2,866 + 4,691 |
| Length-delimited structs (postbag 1.1, slim) | 157 B, 20,224 + a decoding error | 66 B, 9,738 + 13,515 | 60 B, 9,540 + 15,974 |

prost was not measured: it needs a second set of types and conversions for about a hundred structs.

Every other option also needs either a second decoder with frozen copies of the old types, or a rewrite of every index
entry, one per object, and a conversion of register values that gives the same bytes inside votes and registers on all
replicas. The first plan was such a restartable rewrite. The table made it unnecessary, at the price of about 600 lines of
serde adapter.

A table after the base was rejected: its start is known only once the base is decoded, so each extended value would be
decoded twice.

The weakness is a field that is set in most values of a hot type: the first costs 6 bytes and 1,700 instructions beyond its
content. Such a field belongs in a new variant, with a new version.

## Shared values

Skipping is not enough for the cluster map. An old node would store map 10 without the new field and hand it to a new
node, which would then hold a different map 10. The map and the revocation list therefore retain unknown fields. These are
addressed by position, so an edit could attach them to another node; an old node refuses the edit. Because defaults are
not encoded, that refusal starts only when a new feature is used, and not when the first node is upgraded.

## Negotiation

A version range in the cleartext preamble would need a reply, and so a round trip or a new message, and would not be
authenticated. ALPN has neither cost.
