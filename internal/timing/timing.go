// Package timing holds the time limits of everything that crosses a plant's link, or an operator's.
// All follow from the longest round trip that kestrel supports. Those that would cost a fast link time
// take the round trip that has been measured.
package timing

import "time"

const (
	// MaxRoundTrip is the longest round trip on which everything works, the link's queue included.
	MaxRoundTrip = 4 * time.Second
	// slack is the time that busy machines may add to a message and its answer.
	slack = time.Second

	// Reply bounds what takes one round trip: a ping, or one step of making a connection.
	Reply = MaxRoundTrip + slack
	// Exchange bounds what takes up to three: a large message on an open connection, or a handshake through a proxy.
	Exchange = 3*MaxRoundTrip + slack
	// FirstByte bounds the wait for an answer on a new connection.
	FirstByte = connectingTrips*MaxRoundTrip + slack
	// connectingTrips are those of TCP, TLS with a proxy, the proxy's tunnel, TLS with the server, and the request.
	connectingTrips = 5

	// LANWindow is how long after asking an answer from within the plant still says something about the present.
	LANWindow = 3 * slack
)

// Supported returns a measured round trip, but no more than the longest supported.
// So whoever delays a link's messages cannot stretch a limit at will.
func Supported(roundTrip time.Duration) time.Duration { return min(max(0, roundTrip), MaxRoundTrip) }

// Connecting returns what a link adds to the wait for an answer on a new connection.
func Connecting(roundTrip time.Duration) time.Duration { return connectingTrips * Supported(roundTrip) }

// LeasePollWait is how long an agent holds a node's poll for HQ's lease.
// The exchange under way when the poll arrives must end, and then a whole further one.
func LeasePollWait(roundTrip time.Duration) time.Duration {
	return max(LANWindow-slack, 2*Supported(roundTrip)+slack)
}

// ConfirmationLife is how long after asking a node may start a version on HQ's lease.
func ConfirmationLife(roundTrip time.Duration) time.Duration {
	return LeasePollWait(roundTrip) + slack
}
