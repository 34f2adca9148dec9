# A runner's reason for refusing a load was sometimes lost

**Found by.** A developer of another area, a model, when `TestARunnerOfTheFirstProtocolRefusesAModelThatNeedsMore` failed once on a busy machine.

**How it showed.** The load failed with "ended (exit status 0)" in place of the runner's own message.

**Cause.** The node closed its end of the socket as soon as the runner had ended, even if the last reply was still unread.

**Fix.** It shuts the socket down, which on Linux leaves that reply to be read, and closes it with the model.

**Test.** `TestARefusalIsReadThoughItsRunnerHasEnded` forces the order, and failed first.

**Cost.** None.
