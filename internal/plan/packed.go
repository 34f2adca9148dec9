package plan

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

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
}

func newPacked(body []byte) Packed {
	sum := sha256.Sum256(body)
	return Packed{SectionID(sum[:]), body}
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
	sections := []Packed{Pack(parts.Roster), Pack(parts.Trust), Pack(parts.Past)}
	for _, name := range parts.Roster.Names() {
		sections = append(sections, Pack(parts.Named[name]))
	}
	header := packedHeader{Header: parts.Header}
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

func (s *Signed) byID() map[SectionID]Packed {
	sections := make(map[SectionID]Packed, len(s.Sections))
	for _, section := range s.Sections {
		sections[section.id] = section
	}
	return sections
}

func (s *Signed) unpackSections(header packedHeader) (Parts, error) {
	parts, ids, atHand := Parts{Header: header.Header, Named: map[fleet.ModelName]*Section{}}, header.ids(), s.byID()
	for i, common := range [commonSections]any{&parts.Roster, &parts.Trust, &parts.Past} {
		if i >= len(ids) || atHand[ids[i]].body == nil {
			return parts, ErrLacksSection
		}
		if err := unpack(atHand[ids[i]].body, common); err != nil {
			return parts, err
		}
	}
	names := parts.Roster.Names()
	if len(ids) != commonSections+len(names) {
		return parts, fmt.Errorf("read plan: it has %d sections for %d model names", len(ids)-commonSections, len(names))
	}
	for i, name := range names {
		if packed, has := atHand[ids[commonSections+i]]; has {
			parts.Named[name] = &Section{}
			if err := unpack(packed.body, parts.Named[name]); err != nil {
				return parts, err
			}
		}
	}
	return parts, nil
}

// ForLine returns the signed plan with only the sections that the line's nodes need.
func (s *Signed) ForLine(id fleet.LineID) *Signed {
	var header packedHeader
	var roster Roster
	atHand := s.byID()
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
