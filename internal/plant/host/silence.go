package host

import (
	"net"
	"time"
)

// lanSilence is how long the other end of a connection within the plant may acknowledge nothing. A firewall that
// restarts drops open connections without a word, and a rollback would wait behind a node's poll.
const lanSilence = 3 * time.Second

// lanKeepAlive has the kernel probe an idle connection. That wakes neither program, so a busy one is not taken for gone.
var lanKeepAlive = net.KeepAliveConfig{Enable: true, Idle: lanSilence - time.Second, Interval: time.Second, Count: 1}
