# A second model's alarm on a line sent no webhook

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** Status had two alarms, and the receiver one event.

**Cause.** A feed knew an alarm by its line and sign.

**Fix.** The model is part of the key and of the event. An alarm that release 4 stored has none, and ends once no model has that sign.

**Test.** `TestEachModelsAlarmOnALineIsTold`.

**Cost.** A stored field. Receivers must tell alarms apart by `model` too. An alarm that stands during the upgrade is sent again.
