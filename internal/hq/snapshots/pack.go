// Package snapshots keeps those snapshots of HQ's state that are too large for a message. Each is sealed, and lies in a model
// store, so that it travels to and from the plants as a model does: in verified chunks, with no need to begin again.
package snapshots

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/restic/chunker"
)

// A packed snapshot is a series of frames: a length of 4 bytes, a nonce, and one stretch of the text, compressed and encrypted.
// The text decides where a stretch ends, and the stretch decides its nonce. So two snapshots have the same bytes wherever they
// have the same text, whichever replica made them, and an agent fetches only what has changed since its last.
const (
	leastStretch, mostStretch = 256 << 10, 2 << 20
	stretchBits               = 18
	lengthSize                = 4
)

// stretchPolynomial is irreducible, as a Rabin fingerprint needs.
const stretchPolynomial chunker.Pol = 0x3DA3358B4DC173

// ErrNotOurs means that no replica of this cluster has made the snapshot.
var ErrNotOurs = errors.New("the snapshot is damaged, or is another cluster's")

// The options are constants, so neither fails. Both may be shared.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(mostStretch))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// Packer seals snapshots. A frame does not say where it belongs, so the owner must vouch for the hash of the whole.
type Packer struct {
	aead     cipher.AEAD
	nonceKey []byte
}

// NewPacker takes a key that all replicas share.
func NewPacker(key [32]byte) *Packer {
	block, _ := aes.NewCipher(mac(key[:], []byte("frames"))) // neither fails with a key of this length
	aead, _ := cipher.NewGCM(block)
	return &Packer{aead, mac(key[:], []byte("nonces"))}
}

func mac(key, data []byte) []byte {
	h := hmac.New(sha256.New, key)
	_, _ = h.Write(data) // a hash never fails
	return h.Sum(nil)
}

// Pack compresses and encrypts a snapshot.
func (p *Packer) Pack(text []byte) (packed []byte, _ error) {
	stretches := chunker.NewWithBoundaries(bytes.NewReader(text), stretchPolynomial, leastStretch, mostStretch)
	stretches.SetAverageBits(stretchBits)
	for buf := make([]byte, min(mostStretch, len(text))); ; {
		stretch, err := stretches.Next(buf)
		if errors.Is(err, io.EOF) {
			return packed, nil
		} else if err != nil {
			return nil, err
		}
		compressed := compressor.EncodeAll(stretch.Data, nil)
		nonce := mac(p.nonceKey, compressed)[:p.aead.NonceSize()]
		packed = binary.BigEndian.AppendUint32(packed, uint32(len(compressed)+p.aead.Overhead()))
		packed = append(packed, nonce...)
		packed = append(packed, p.aead.Seal(compressed[:0], nonce, compressed, nil)...)
	}
}

// Unpack undoes Pack.
func (p *Packer) Unpack(packed []byte) (text []byte, _ error) {
	head := lengthSize + p.aead.NonceSize()
	for len(packed) > 0 {
		if len(packed) < head || int64(binary.BigEndian.Uint32(packed)) > int64(len(packed)-head) {
			return nil, ErrNotOurs
		}
		end := head + int(binary.BigEndian.Uint32(packed))
		compressed, err := p.aead.Open(nil, packed[lengthSize:head], packed[head:end], nil)
		if err != nil {
			return nil, ErrNotOurs
		}
		stretch, err := decompressor.DecodeAll(compressed, nil)
		if err != nil {
			return nil, err
		}
		text, packed = append(text, stretch...), packed[end:]
	}
	return text, nil
}
