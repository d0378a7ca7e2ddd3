# Golden bytes

## Problem

An added field is identified by its position. Two branches that each append a field to one struct can merge in either
order, and every round-trip test still passes, while stored data changes its meaning. The fixtures cover only the fields
that their clusters happened to set.

## Options

| Option | Result |
| --- | --- |
| Write a value of each type in a test | About 190 types, many with private fields. Nothing demands a value for a new variant. |
| Generate one full value per type | Each appended field changes the released line, so its diff cannot tell an addition from a reordering. |
| Compare traced schemas | Does not run the encoder, whose numbering of containers is a part of the format. |
| **Generate one value per field or variant, with everything else zero or absent** | Chosen: 735 lines and 47 KB at first. An addition adds lines and changes none. |

Each line names its field, because two added fields of one type would otherwise be interchangeable. A line whose name has
disappeared passes if another field has its bytes, so that renaming stays free. The test therefore cannot tell a renaming from a new meaning.

Requests register themselves with their routes. For stored types, the test searches the sources for `Deserialize`
derivations that no value contains. It cannot find a new tuple of existing types, or a change to a key or to a layout that is written
without serde; the fixtures cover those.
