# `plant find` hid labels on a line whose ids come round

**Found by.** A model that tested the clients on real processes.

**How it showed.** Three parts on one carrier were labelled defective with their exact times. `find` showed one label, and exited 0.

**Cause.** Equal labels within ten minutes were taken for two agents' copies of one.

**Fix.** An agent asks its index which are of one part. The command pairs the two agents' lists one to one, exact times first.

**Test.** `TestEqualLabelsOfAnIDThatComesRoundAreAllListed` failed before. The tester's script and its control pass.

**Cost.** A label that both agents took for different views can show twice while the part's records or the index are missing.
