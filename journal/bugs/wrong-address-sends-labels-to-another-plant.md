# A wrong address sent labels to another plant

**Found by** a model that tested access, from reading. That plant refused the token, but had been sent the request by then.

**Cause.** A command checked only that it was talking to some agent of the cluster.

**Fix.** It first asks each agent for its status, and sends nothing else to one that does not know the token. `TestNoPartIDGoesToAnAgentThatDoesNotKnowTheToken`.

**Cost.** One more call, in commands that did not begin with that one.
