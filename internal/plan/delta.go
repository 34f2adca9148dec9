package plan

import "slices"

// A machine that has a plan in sections gets only the header and the changed sections of the next. It completes that from
// its own before it checks or keeps it, so nothing but the link ever sees a plan with gaps.

// InSections reports whether the plan, which may be nil, is a header with sections.
func (s *Signed) InSections() bool { return s != nil && len(s.Sections) > 0 }

// Inventory names the sections that a machine has, each by the start of its SectionID. A wrong match cannot make a machine
// take a wrong section, since the header has the whole id.
type Inventory []byte

type shortID [8]byte

// Inventory returns that of the plan, which may be nil.
func (s *Signed) Inventory() (inventory Inventory) {
	if s == nil {
		return nil
	}
	for _, section := range s.Sections {
		inventory = append(inventory, section.id[:len(shortID{})]...)
	}
	return inventory
}

// Without returns the plan without the sections that its receiver has.
func (s *Signed) Without(has Inventory) *Signed {
	if !s.InSections() || len(has) == 0 {
		return s
	}
	held := make(map[shortID]bool, len(has)/len(shortID{}))
	for ; len(has) >= len(shortID{}); has = has[len(shortID{}):] {
		held[shortID(has)] = true
	}
	news := &Signed{Body: s.Body, Signature: s.Signature}
	for _, section := range s.Sections {
		if !held[shortID(section.id[:])] {
			news.Sections = append(news.Sections, section)
		}
	}
	return news
}

// Complete undoes Without, given the plan whose sections were left out. Either may be nil. It fails unless it finds every section.
func (s *Signed) Complete(base *Signed) (*Signed, error) {
	if s == nil || !base.InSections() {
		return s, nil
	}
	var header packedHeader
	if err := unpack(s.Body, &header); err != nil || header.Format != FormatInSections {
		return s, nil //nolint:nilerr // whoever opens it says what is wrong, once the signature is checked
	}
	whole := &Signed{Body: s.Body, Signature: s.Signature}
	atHand := byID(slices.Concat(s.Sections, base.Sections))
	for _, id := range header.ids() {
		section, has := atHand[id]
		if !has {
			return nil, ErrLacksSection
		}
		whole.Sections = append(whole.Sections, section)
	}
	return whole, nil
}
