package picture

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// The markers of a JPEG that matter here.
const (
	progressiveFrame = 0xc2
	huffmanTables    = 0xc4
	firstRestart     = 0xd0
	lastRestart      = 0xd7
	startOfScan      = 0xda
)

// noCode is more ones in a row than any Huffman code and its value have. A JPEG writes a zero after each byte of ones.
var noCode = bytes.Repeat([]byte{0xff, 0}, 5)

// markHoles returns a JPEG that decodes to the same pixels, unless a decoder would make rows of a long run of zeros, as a
// lost packet leaves. It writes noCode into each such run. A decoder skips that where the zeros are padding, and fails on it
// where it reads them as codes. So no second reader of the codes is needed.
func markHoles(file []byte) (_ []byte, marked bool) {
	at, blockBytes := firstScan(file)
	if blockBytes == 0 {
		return file, false
	}
	// Wherever in a block the run begins, this much has one whole block of zeros.
	lead := 2*blockBytes + 16
	run, end := make([]byte, lead+len(noCode)), at+codesLength(file[at:])
	for {
		i := bytes.Index(file[at:end], run)
		if i < 0 {
			return file, marked
		}
		if !marked {
			file, marked = slices.Clone(file), true
		}
		copy(file[at+i+lead:], noCode)
		at = end - len(bytes.TrimLeft(file[at+i+len(run):end], "\x00"))
	}
}

// firstScan returns where the codes of a sequential JPEG begin, and how many bytes of zeros make a block in which every
// coefficient is the same, as no camera's picture has. That is 0 if zeros can be the codes of a picture, such as a flat one.
func firstScan(file []byte) (at, blockBytes int) {
	var byTable [16]int
	for at = 2; at+4 <= len(file); {
		marker := file[at+1]
		if file[at] != 0xff || !endsCodes(marker) {
			at++ // cameras leave bytes between headers
			continue
		}
		next := at + 2 + int(binary.BigEndian.Uint16(file[at+2:]))
		if next < at+4 || next > len(file) || marker == progressiveFrame {
			return 0, 0
		}
		switch body := file[at+4 : next]; {
		case marker == huffmanTables:
			readTables(body, &byTable)
		case marker == startOfScan && len(body) > 2:
			// The third byte names the tables of the first component, which has a block in every MCU.
			return next, byTable[body[2]&15]
		}
		at = next
	}
	return 0, 0
}

// readTables notes, for each table of AC codes, the bytes of zeros that fill a block.
func readTables(body []byte, byTable *[16]int) {
	const header, coefficients = 17, 64
	for len(body) > header {
		isAC, table, counts := body[0]>>4 == 1, body[0]&15, body[1:header]
		size := header
		for _, n := range counts {
			size += int(n)
		}
		if isAC {
			// The first symbol's code is all zeros. From 1 to 15 it is the next coefficient, with a value of so many bits.
			codeBits, symbol := 1+slices.IndexFunc(counts, func(n byte) bool { return n > 0 }), int(body[header])
			byTable[table] = 0
			if 1 <= symbol && symbol <= 15 {
				byTable[table] = coefficients * (codeBits + symbol) / 8
			}
		}
		body = body[min(size, len(body)):]
	}
}

// codesLength returns how many bytes belong to the scan that they begin.
func codesLength(codes []byte) int {
	for i := 0; i+1 < len(codes); i++ {
		if codes[i] == 0xff && endsCodes(codes[i+1]) {
			return i
		}
	}
	return len(codes)
}

// endsCodes reports whether 0xff and this byte are a marker that cannot stand within a scan.
func endsCodes(b byte) bool { return b != 0 && b != 0xff && (b < firstRestart || b > lastRestart) }
