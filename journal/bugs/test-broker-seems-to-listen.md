# An MQTT test took a leftover socket for its broker

**Found by.** A full test run on a busy machine. A model worked out the cause from the code, and did not reproduce it.

**How it showed.** `mosquitto_pub` was refused 10 ms after the broker had seemed to listen.

**Cause.** The test listened in order to find a free port. A parallel test's child keeps that socket between its fork and exec.

**Fix.** The port is found without listening.

**Test.** None of its own. All MQTT tests use this broker.

**Cost.** None.
