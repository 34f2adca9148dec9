package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A trunk is one connection that carries an agent's frequent calls to one replica, side by side. Handlers and callers see
// plain HTTP. It does the part of HTTP/2 that these calls need, for which a replica with thousands of agents pays far less:
// a call is one read and one write, and has no headers. See journal/the-leader-follows-what-changes.md.

const (
	// pathTrunk is upgraded to trunkProtocol. A replica of release 5 does not have it.
	pathTrunk     = "/plant/v1/trunk"
	trunkProtocol = "kestrel-trunk"
	// maxPiece is how much of an answer goes before another may have its turn, so that no order waits behind a copy of the log.
	maxPiece = 16<<10 - trunkHeader
	// trunkHeader is a frame's kind, its call's number, and the length of the rest.
	trunkHeader = 1 + 4 + 4
)

// OnTrunk reports whether calls to the path go on a trunk.
func OnTrunk(path string) bool {
	return slices.Contains([]string{PathPlan, PathExchange, PathCopy}, path)
}

type frameKind byte

const (
	// A call is a path, a line break and the body. That of a packedCall is gzipped.
	plainCall  frameKind = 'c'
	packedCall frameKind = 'z'
	dropCall   frameKind = 'x'
	// An answer is any number of pieces, and then the rest, which ends with the status in two bytes.
	answerPiece frameKind = 'p'
	answerRest  frameKind = 'a'
	// The replica repeats each ping. It also sends one for each piece of a large call, since the agent's own wait behind that.
	ping frameKind = '.'
)

type trunkFrame struct {
	kind frameKind
	call uint32
	data []byte
}

func (f trunkFrame) encode() []byte {
	out := append(make([]byte, 0, trunkHeader+len(f.data)), byte(f.kind))
	out = binary.BigEndian.AppendUint32(out, f.call)
	out = binary.BigEndian.AppendUint32(out, uint32(len(f.data)))
	return append(out, f.data...)
}

var errFrameTooLarge = errors.New("a message on the link is too large")

// readTrunkFrame calls unfinished after each piece of a large frame but the last.
func readTrunkFrame(r *bufio.Reader, unfinished func()) (f trunkFrame, _ error) {
	header, err := r.Peek(trunkHeader)
	if err != nil {
		return f, err
	}
	f.kind, f.call = frameKind(header[0]), binary.BigEndian.Uint32(header[1:])
	size := int64(binary.BigEndian.Uint32(header[5:]))
	_, _ = r.Discard(trunkHeader) // Peek has buffered them
	if size > maxMessage {
		return f, errFrameTooLarge
	}
	// Memory is spent only on bytes that have come.
	for {
		have, piece := len(f.data), int(min(size, maxPiece))
		f.data = append(f.data, make([]byte, piece)...)
		if _, err := io.ReadFull(r, f.data[have:]); err != nil {
			return f, err
		}
		if size -= int64(piece); size == 0 {
			return f, nil
		}
		unfinished()
	}
}
