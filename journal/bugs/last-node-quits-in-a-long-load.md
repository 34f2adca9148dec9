# A line's last node quit in a load of over a minute

**Found by.** The model that wrote the rule, by reading it.

**How it showed.** In the simulation, a last node that had been told to stop did so a minute into a changeover, while parts came.

**Cause.** [A load kept it](hung-load-keeps-a-node-from-stopping.md) for a minute and the load time of the former product.

**Fix.** It stays for four minutes, the longest wait for a turn. A slow load looks like a hung one, and systemd ends the node after five.

**Test.** A scenario of `TestChangeovers`: "a load that hangs does not keep a node from stopping". It used to demand the stop within two minutes.

**Cost.** A last node whose load hangs takes four minutes to stop, or a second signal.
