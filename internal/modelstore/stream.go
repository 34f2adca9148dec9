package modelstore

import (
	"encoding/binary"
	"io"
)

// PathPrefix is where Handler is mounted. Below it, for each model's digest:
//
//	GET DIGEST/manifest                           the manifest
//	GET DIGEST/chunks?from=N&to=M&skip=A&trim=B   a stream of chunks N to M-1, less the first A bytes and the last B
//
// from and to may repeat. With wait=true, a store that is about to fetch the model, or is fetching it, keeps the caller
// waiting for what it lacks. It answers 425 if its download has yet to get the manifest. limit=true says that the
// caller heeds the limit in a frameWait.
const PathPrefix = "/v1/store/"

// maxRuns keeps a request's URL within what proxies accept.
const maxRuns = 256

// A stream is a series of frames, each starting with one of these bytes.
const (
	// frameChunk is followed by the next chunk, whose length the manifest gives.
	frameChunk = 'c'
	// frameWait says that the sender is waiting for the next chunk itself, or for its Pace. A 16-bit count follows, and that
	// many words of 8 bytes. It repeats, which tells a relay behind a slow link from a frozen one.
	// The first word, if any, is the bytes a second to which the sender's own machine holds its download.
	frameWait = 'w'
	// frameEnd says that the sender neither has the next chunk nor will wait for it.
	frameEnd = 'e'
)

func waitFrame(limit uint64) []byte {
	if limit == 0 {
		return []byte{frameWait, 0, 0}
	}
	return binary.BigEndian.AppendUint64([]byte{frameWait, 0, 1}, limit)
}

// readWait reads what follows a frameWait's first byte.
func readWait(r io.Reader) (limit uint64, _ error) {
	var words uint16
	if err := binary.Read(r, binary.BigEndian, &words); err != nil || words == 0 {
		return 0, err
	}
	if err := binary.Read(r, binary.BigEndian, &limit); err != nil {
		return 0, err
	}
	_, err := io.CopyN(io.Discard, r, 8*int64(words-1))
	return limit, err
}
