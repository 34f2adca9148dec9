package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"kestrel/internal/fleet"
)

// Epoch is the fleet's one counter. Every plan change raises it.
type Epoch uint64

// Version is the name of an immutable model, such as "v42".
type Version string

// ParseVersion checks a version's name.
func ParseVersion(s string) (Version, error) {
	if err := fleet.CheckName(s); err != nil {
		return "", fmt.Errorf("version: %w", err)
	}
	return Version(s), nil
}

// Digest is a SHA-256 hash, written in hex.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("a digest has %d hex digits, not %d", hex.EncodedLen(len(d)), len(text))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Model identifies a version's bytes.
type Model struct {
	// Digest covers paths, sizes and whole-file hashes. Two versions with one digest are the same bytes.
	Digest Digest `json:"digest"`
	// Index covers the list of chunks, so that each chunk can be verified before the rest has arrived.
	Index Digest `json:"index"`
	Size  int64  `json:"size"`
	// Name is the model name that the version belongs to.
	Name fleet.ModelName `json:"name,omitempty"`
}

// Bytes returns the model without its name, as a store knows it. One copy serves every name.
func (m Model) Bytes() Model {
	m.Name = ""
	return m
}

// Item is a version with its bytes. The zero Item is none.
type Item struct {
	Version Version
	Model   Model
	// Variant is set if Model is only that variant's part of the version's files.
	Variant VariantName
}
