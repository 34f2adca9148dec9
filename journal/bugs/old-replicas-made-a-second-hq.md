# Old replicas that were left running made a second HQ

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** Only a warning in the manual stood against it. In a test, three old replicas went on taking changes beside five new ones.

**Cause.** Nothing told one set of replicas from another.

**Fix.** `hq init --from` gives its folders a later generation, and a set has the highest that a majority of it has reached. An old replica stops, and marks its folder, when a running replica of a later set of another size calls it, or when an agent shows it that set's number. The number comes sealed with the copy of the log, so no agent can make one up. A new replica that only waits to boot stops nothing.

**A fix that failed.** The first one (8e0980b5) raised the generation only if the source folder had another size, and obeyed any higher number from one peer. A tester, also a model, broke it twice with the safe copy as the source. One of five replicas that was made again stopped the other four for good. And after a return from five to three, the new set had the first one's number, so the plants stopped it. The mistake was to take the source folder's size for that of the running set. Sizes are now compared when two sets meet.

That left a set running which heard only a later one of its own size, as after a change from three to five and back. Two sets now also count as different if they share less than a majority of their addresses.

**Test.** `TestAReplicaThatIsMadeAgainFromAnOldFolderStopsNoOther`, `TestPlantsDoNotStopASetOfTheFirstSizeThatIsMadeLater`, `TestOneNewFolderDoesNotPutAnOldSetAhead`, `TestOldReplicasStopOnceANewSetIsAtWork` and `TestOldReplicasStopOnceAPlantHasHeardANewSet`. The third fails if a set takes its highest generation for that of its majority. `TestOldReplicasStopForALaterSetOfTheirOwnSize` fails if only sizes are compared.

**Cost.** A file in the identity folder, and a field in three messages. Release 4 ignores them. Replicas that start at new addresses from folders older than the last `hq init --from` stop, and need new folders.

**What no fix can end.** An old set that hears neither the new one, nor a plant that has heard the new one, gets just the messages that it would get if no new set had been made. To stop it, HQ would have to stop whenever some plant is cut off. It confirms no rollback and passes no wave for a plant that it does not hear, and the first call of one that knows the new set ends it.

Nothing but its folders says which set a person means. So if those of the wanted set are the older, that one stops. It keeps its data, and says how to bring it back.
