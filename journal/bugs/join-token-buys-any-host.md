# A join token bought a certificate for any host

An agent chose the host in its certificate, so whoever held its join token could pass for any site before a browser that trusts the cluster's CA. The token now names the hosts.

An agent that asks for another gets a certificate without one. Refusing it would have stopped a plant's first start over a name that only browsers and label senders need.
Loopback addresses need no naming, since they mean the caller's own machine. Tokens from before the upgrade have no list, allow any host, and expire within 30 days.
