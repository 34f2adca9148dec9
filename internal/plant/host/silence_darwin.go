package host

import "net"

// limitRetransmission does nothing on macOS, where only labs run.
func limitRetransmission(net.Conn) {}
