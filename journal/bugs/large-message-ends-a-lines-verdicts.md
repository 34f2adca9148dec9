# One large message ended a line's verdicts over MQTT

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** With Mosquitto's `max_packet_size 10240` and a tray of 200 parts, none of that line's 280 verdicts arrived, and the agents went offline 55 times in a minute.

**Cause.** The agents ignored the limit in the broker's answer to their login. The broker closed the connection, and they sent the same block again. Their own message of progress grows with the plant's nodes, and did the same.

**Fix.** No packet over the limit is sent. Verdicts and progress are halved until they fit, also if the broker tells of its limit only by a refusal. A piece's id has its range, so both agents give it the same. A status, or a single verdict, that cannot fit gives a warning in `plant status`; such a verdict is never skipped, so later ones wait.

**Test.** `TestVerdictsAndProgressAreSplitToFitTheBrokersLimit`, on Mosquitto.

**Cost.** If the limit changes between a message and its repeat, the repeat can have other ids.
