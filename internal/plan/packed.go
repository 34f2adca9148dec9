package plan

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/klauspost/compress/s2"

	"kestrel/internal/fleet"
)

// ErrLacksSection means that a signed plan came without a section that the machine needs.
var ErrLacksSection = errors.New("the plan lacks a section that this machine needs")

// SectionID is the first half of the SHA-256 hash of a packed section. A header has one for each model name, so its length
// counts, and to forge a section for a signed header still takes about 2^128 tries.
type SectionID [sha256.Size / 2]byte

// Packed is a section as it travels and is stored.
type Packed struct {
	id   SectionID
	body []byte
	// read has the section once it is decoded, so that the next plan which has it need not do that again.
	read *atomic.Value
}

func newPacked(body []byte) Packed {
	sum := sha256.Sum256(body)
	return Packed{SectionID(sum[:]), body, new(atomic.Value)}
}

// Pack encodes a plan or a part of one.
func Pack(part any) Packed {
	text, err := json.Marshal(part)
	if err != nil {
		panic(err) // a plan holds only values that have come through HQ's log as JSON
	}
	return newPacked(s2.EncodeSnappyBetter(nil, text))
}

// Bytes returns the encoding, which the caller must not change.
func (p Packed) Bytes() []byte { return p.body }

// MarshalJSON leaves out the hash, which the reader must work out for itself.
func (p Packed) MarshalJSON() ([]byte, error) { return json.Marshal(p.body) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Packed) UnmarshalJSON(data []byte) error {
	var body []byte
	err := jsonv1.Unmarshal(data, &body)
	*p = newPacked(body)
	return err
}

func unpack(body []byte, part any) error {
	text, err := s2.Decode(nil, body)
	if err == nil {
		// Every node reads every plan, and this follows the rules of encoding/json in half the time.
		err = jsonv1.Unmarshal(text, part)
	}
	if err != nil {
		return fmt.Errorf("read plan: %w", err)
	}
	return nil
}

// commonSections is how many sections come before those of the model names: the Roster, the Trust and the Past.
const commonSections = 3

// packedHeader is the Body of a plan in sections.
type packedHeader struct {
	Header
	// IDs has the SectionID of each common section, and then of each of the roster's Names.
	IDs []byte `json:"sections"`
}

func (h packedHeader) ids() (ids []SectionID) {
	for id := range slices.Chunk(h.IDs, len(SectionID{})) {
		if len(id) == len(SectionID{}) {
			ids = append(ids, SectionID(id))
		}
	}
	return ids
}

// Pack returns the plan in sections, with no signature yet.
func (parts Parts) Pack() Signed {
	var named []Packed
	for _, name := range parts.Roster.Names() {
		named = append(named, Pack(parts.Named[name]))
	}
	return Assemble(parts.Header, Pack(parts.Roster), Pack(parts.Trust), Pack(parts.Past), named)
}

// Assemble is Parts.Pack for sections that are packed already. named has one for each of the roster's Names.
func Assemble(h Header, roster, trust, past Packed, named []Packed) Signed {
	header, sections := packedHeader{Header: h}, slices.Concat([]Packed{roster, trust, past}, named)
	header.Format = FormatInSections
	for _, section := range sections {
		header.IDs = append(header.IDs, section.id[:]...)
	}
	return Signed{Body: Pack(header).body, Sections: sections}
}

// Unpack returns the plan, without those model names whose sections are missing. It does not check the signature.
func (s *Signed) Unpack() (*Plan, error) {
	// A header has its fields where a whole plan has them, so one reading tells the format.
	var body struct {
		Plan
		IDs []byte `json:"sections"`
	}
	err := unpack(s.Body, &body)
	switch {
	case body.Format > FormatInSections:
		return nil, fmt.Errorf("the plan has format %d, and this release reads up to %d", body.Format, FormatInSections)
	case err != nil:
		return nil, err
	case body.Format < FormatInSections:
		return &body.Plan, nil
	}
	parts, err := s.unpackSections(packedHeader{body.Split().Header, body.IDs})
	if err != nil {
		return nil, err
	}
	return parts.Join(), nil
}

// byID keeps the last of sections that are the same.
func byID(sections []Packed) map[SectionID]Packed {
	index := make(map[SectionID]Packed, len(sections))
	for _, section := range sections {
		index[section.id] = section
	}
	return index
}

// decode returns the section's content, which the caller must not change. The zero Packed is a section that is missing.
func decode[T any](p Packed) (*T, error) {
	if p.read == nil {
		return nil, ErrLacksSection
	}
	if known, ok := p.read.Load().(decoded); ok {
		// Empty sections of different kinds have the same bytes.
		if part, ok := known.part.(*T); ok {
			return part, nil
		}
	}
	part := new(T)
	if err := unpack(p.body, part); err != nil {
		return nil, err
	}
	p.read.Store(decoded{part})
	return part, nil
}

// decoded gives an atomic.Value the one type that it needs.
type decoded struct{ part any }

func (s *Signed) unpackSections(header packedHeader) (Parts, error) {
	ids, atHand := header.ids(), byID(s.Sections)
	if len(ids) < commonSections {
		return Parts{}, ErrLacksSection
	}
	roster, rosterErr := decode[Roster](atHand[ids[0]])
	trust, trustErr := decode[Trust](atHand[ids[1]])
	past, pastErr := decode[Past](atHand[ids[2]])
	if err := cmp.Or(rosterErr, trustErr, pastErr); err != nil {
		return Parts{}, err
	}
	parts, names := Parts{header.Header, *roster, *trust, *past, map[fleet.ModelName]*Section{}}, roster.Names()
	if len(ids) != commonSections+len(names) {
		return parts, fmt.Errorf("read plan: it has %d sections for %d model names", len(ids)-commonSections, len(names))
	}
	for i, name := range names {
		section, err := decode[Section](atHand[ids[commonSections+i]])
		if err != nil && !errors.Is(err, ErrLacksSection) {
			return parts, err
		}
		parts.Named[name] = section
	}
	return parts, nil
}

// ForLine returns the signed plan with only the sections that the line's nodes need.
func (s *Signed) ForLine(id fleet.LineID) *Signed {
	var header packedHeader
	var roster Roster
	atHand := byID(s.Sections)
	if len(s.Sections) == 0 || unpack(s.Body, &header) != nil || unpack(atHand[header.ids()[0]].body, &roster) != nil {
		return s
	}
	i, names := slices.IndexFunc(roster.Lines, func(l fleet.Line) bool { return l.ID == id }), roster.Names()
	part := &Signed{Body: s.Body, Signature: s.Signature}
	for n, section := range header.ids() {
		if packed, has := atHand[section]; has && (n < commonSections || i >= 0 && roster.Lines[i].Lists(names[n-commonSections])) {
			part.Sections = append(part.Sections, packed)
		}
	}
	return part
}
