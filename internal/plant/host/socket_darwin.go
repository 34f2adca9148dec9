package host

import "net"

func withRawCalls(conn net.Conn) net.Conn { return conn }
