package modelstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// PathPrefix is where Handler is mounted. Below it, for each model's digest:
//
//	GET DIGEST/manifest                     the manifest
//	GET DIGEST/offer?from=N                 an offer, as JSON
//	GET DIGEST/chunks?from=N&to=M&skip=B    a stream of chunks N to M-1, less the first B bytes
//
// from and to may repeat, so one request brings all that is missing, and TCP alone keeps the link full whatever its
// round trip. With wait=true, a store that lacks the manifest gives its own download a moment to get it.
const PathPrefix = "/v1/store/"

// maxRuns keeps a request's URL within what proxies accept.
const maxRuns = 256

// A stream is a series of frames, each starting with one of these bytes.
const (
	// frameChunk is followed by the next chunk, whose length the manifest gives.
	frameChunk = 'c'
	// frameVia is followed by a chain. It starts a stream, and comes again when the chain changes.
	frameVia = 'v'
	// frameWait is the same, and says that the sender is waiting for the next chunk itself, or for its Pace.
	// It repeats, which tells a relay behind a slow link from a frozen one.
	frameWait = 'w'
	// frameEnd says that the sender neither has the next chunk nor expects it.
	frameEnd = 'e'
)

// storeID tells running stores apart, whatever addresses they go by.
type storeID uint64

// chain lists stores that each get chunks from the next. A store that finds itself in its source's chain is part of a ring.
type chain []storeID

const maxChain = 4096

func appendChain(b []byte, kind byte, c chain) []byte {
	c = c[:min(len(c), maxChain)]
	b = binary.BigEndian.AppendUint16(append(b, kind), uint16(len(c)))
	for _, id := range c {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return b
}

func readChain(r io.Reader) (chain, error) {
	var n uint16
	if err := binary.Read(r, binary.BigEndian, &n); err != nil {
		return nil, err
	}
	if n > maxChain {
		return nil, fmt.Errorf("a chain of %d stores: %w", n, errWrongBytes)
	}
	c := make(chain, n)
	return c, binary.Read(r, binary.BigEndian, []storeID(c))
}

// upTo returns the chain as far as self, and whether self is the one that must leave a ring.
// All members see the same ring, so only the lowest leaves it, and the others keep their places behind that one.
func (c chain) upTo(self storeID) (before chain, leave bool) {
	i := slices.Index(c, self)
	if i < 0 {
		return c, false
	}
	return c[:i], slices.Min(c[:i+1]) == self
}
