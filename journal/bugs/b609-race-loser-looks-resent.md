# B609: the loser of a race with one token gets an unknown outcome (open)

- **Finder:** an independent tester (a model), who reviewed the fix of B456. Release 0.7.0 answers `stale`.
- **Symptom:** Two Git processes with one token push the same change. The second gets no report.
- **Cause:** Its bytes equal those of a resent push, whose rejection would be a wrong answer.
- **Attempt:** At first, the push's other refs committed too. The check now precedes them, so the push has no effect. The outcome stays unknown, because Git echoes nothing of its advertisement. The fix of B456 is kept, because a false rejection is worse.
- **Test:** `tests/known_bugs/run B609`.
