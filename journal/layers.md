# Layers and background jobs

## Problem

In 0.6.0, 73 files of `cluster` formed one import cycle. `NodeContext` held types of `membership`, `replica_host` called the
history and the catalog, and `repository` and the collector called each other. Many of these edges needed no import, because a
module can add methods to a type of another. The 23 background tasks each had their own loop, delay and log policy, and none had a metric.

## The check

| option | result |
| --- | --- |
| One crate per layer | Not built. The compiler would check everything, but only the defining crate can add inherent methods, so each extension of `NodeContext`, `Collector`, `Repositories` and `MembershipDriver` would become a trait. |
| A search for `crate::` paths | It misses re-exports and methods. With the imports in order, the catalog still called a method that a higher module had added to `Collector`. |
| **A test that parses both crates** | It follows `mod` declarations, resolves the re-exports of the root and `super::`, and scans macro arguments. It takes under a second. |

The test knows no types, so it matches added methods by name, and would also report an unrelated method of the same name.
It does not follow trait implementations, which are the intended way for a lower layer to call a higher one.

## The order

The plan had all maintenance above `repository`. That was wrong, because clients request erasures and audits, and the catalog asks the
voters whether a retention has ended. The mechanism is therefore in `collector` below it, and only the schedules are in `maintenance`.

`seat_copy` and `recovery` also called each other. The bundles of excluded refs are written by the removal of a seat, so they moved to `seat_copy`.

`context` shares its layer with the modules of its fields. The cluster clock sends peer requests through the context that contains it.

## Jobs

A job could be a whole loop that the runner restarts after an error. A restart would lose the loop's state, such as the time since which the
rebalancer has seen a node unresponsive. A job is therefore one step, and the runner keeps its state.

Jobs that work on many repositories or groups keep their own delay per item, so that one failure delays no other item. They only count these failures.
Registration and the repair of names keep their delays too: a change of the map must end the first, and the second is random.

A stopping node cancels a step at any `await`. That interrupts no change of the membership state and no copy or removal of a seat,
because each of those runs in a task of its own.
