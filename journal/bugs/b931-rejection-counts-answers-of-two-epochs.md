# B931: a rejection counts the answers of two epochs

- **Status:** fixed. It needed cluster version 8.
- **Finder:** an independent tester (a model), from the code of [B901](b901-seat-copy-skips-rejections.md). The simulation reproduced it.
- **Symptom:** A replica stores the mark of a rejected key, answers, and loses its disk. It copies from three replicas before the mark reaches them. The coordinator then counts three answers although two replicas have the mark, and a delayed attempt commits.
- **Cause:** The answers had no epoch. A search could likewise count a replica that did not know of its replacement.
- **Fix:** `call_majority` counts the answers of one epoch, and repeats the request for up to a second while the voters adopt a map. A source adopts the new epoch before it exports, so it has either exported the mark or answers in that epoch. The search of a former owner uses it too.
- **Cost:** A keyed write during a change of its group's epoch can take one more round trip and 50 ms, or several.
- **Test:** The simulation `rejection_does_not_count_the_mark_of_an_earlier_epoch`.
