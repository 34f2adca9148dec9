package join

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
)

// A value in the store is varints and texts. A verdict's times are differences from its part's first, which are mostly zero.

func flags(set ...bool) (bits uint64) {
	for i, on := range set {
		if on {
			bits |= 1 << i
		}
	}
	return bits
}

func appendNumbers(buf []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		buf = binary.AppendVarint(buf, n)
	}
	return buf
}

func appendText(buf []byte, text string) []byte {
	return append(appendNumbers(buf, int64(len(text))), text...)
}

func appendList[T any](buf []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	buf = appendNumbers(buf, int64(len(list)))
	for _, item := range list {
		buf = appendOne(buf, item)
	}
	return buf
}

func appendNumber[N int64 | uint64](buf []byte, n N) []byte { return appendNumbers(buf, int64(n)) }

func (s *slot) encode() []byte {
	more := len(s.waiting)+len(s.bare)+len(s.elsewhere) > 0
	buf := appendNumbers(make([]byte, 0, 48), int64(flags(s.reused, s.awaited, s.overran, s.labelled, more)))
	buf = appendList(buf, s.parts, appendPart)
	for _, first := range s.earliest {
		buf = appendNumbers(buf, first.at, first.judged-first.at)
	}
	if more {
		buf = appendList(appendList(buf, s.waiting, appendEntry), s.elsewhere, appendNumber)
		buf = appendList(buf, s.bare, func(buf []byte, b bare) []byte {
			return appendNumbers(appendEntry(buf, b.Entry), b.fit, int64(flags(b.several)))
		})
	}
	return s.appendMachines(buf)
}

func appendPart(buf []byte, p *Part) []byte {
	named := slices.ContainsFunc(p.verdicts, func(v verdict) bool { return v.model != "" })
	buf = appendNumbers(buf, int64(flags(p.overrun, p.alone, p.nameless, len(p.labels) > 0, named)), p.judged)
	if p.overrun {
		return appendNumbers(buf, int64(p.Views), p.at, p.stepped, p.first, p.last)
	}
	buf = appendList(buf, p.verdicts, func(buf []byte, v verdict) []byte {
		if named {
			buf = appendText(buf, string(v.model))
		}
		return appendNumbers(v.encode(buf), v.judged-p.judged, v.at-v.judged, v.stepped, int64(v.run), v.uptime)
	})
	if len(p.labels) == 0 {
		return buf
	}
	return appendList(appendNumbers(appendList(buf, p.labels, appendEntry), int64(p.dropped)), p.forgotten, appendNumber)
}

func appendID(buf []byte, id part.EntryID) []byte {
	return appendNumbers(buf, int64(id.Origin), int64(id.Number))
}

// appendEntry keeps all of the entry but its part's name, so that a repeat of it can be answered with a second copy.
func appendEntry(buf []byte, e part.Entry) []byte {
	bits := flags(e.Defective, e.Correction, e.SecondLook, e.Challenge, e.Binds != nil)
	buf = appendNumbers(buf, int64(bits), e.JudgedMilli(), e.Received, int64(e.Sending), e.Clocks[0], e.Clocks[1])
	for _, text := range [...]string{e.Class, e.By, e.Inspector, e.Model, string(e.Match)} {
		buf = appendText(buf, text)
	}
	buf = appendList(buf, e.Owners, func(buf []byte, m fleet.ModelName) []byte { return appendText(buf, string(m)) })
	buf = appendList(appendID(buf, e.ID), e.After, appendID)
	buf = appendList(buf, slices.Sorted(maps.Keys(e.Taken)), func(buf []byte, run part.Run) []byte {
		return appendNumbers(buf, int64(run), e.Taken[run])
	})
	if e.Binds != nil {
		buf = appendNumbers(appendID(buf, e.Binds.ID), e.Binds.Judged)
	}
	return buf
}

// reader takes values from the start of buf. Past its end it returns zeros.
type reader struct {
	buf   []byte
	short bool
	// partID and line are those of the slot that is being read.
	partID, line string
}

func (r *reader) number() int64 {
	n, size := binary.Varint(r.buf)
	if size <= 0 {
		r.buf, r.short = nil, true
		return 0
	}
	r.buf = r.buf[size:]
	return n
}

func (r *reader) text() string {
	size := r.number()
	if size < 0 || size > int64(len(r.buf)) {
		r.buf, r.short = nil, true
		return ""
	}
	text := string(r.buf[:size])
	r.buf = r.buf[size:]
	return text
}

func readList[T any](r *reader, readOne func() T) (list []T) {
	for n := r.number(); n > 0 && !r.short; n-- {
		list = append(list, readOne())
	}
	return list
}

// decode returns an empty slot for no value, and for a damaged one.
func (v *view) decode(value []byte) *slot {
	s := &slot{}
	if value == nil {
		return s
	}
	r := &reader{buf: value, partID: v.id}
	_, r.line, _ = strings.Cut(string(v.ID), "/")
	bits := r.number()
	s.reused, s.awaited, s.overran, s.labelled = bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0
	s.parts = readList(r, r.part)
	for s.reused && len(s.earliest) < 2 {
		at := r.number()
		s.earliest = append(s.earliest, beginning{at, at + r.number()})
	}
	if bits&16 != 0 {
		s.waiting, s.elsewhere, s.bare = readList(r, r.entry), readList(r, r.number), readList(r, r.bare)
	}
	r.machines(s, v.ID)
	if r.short {
		v.err = fmt.Errorf("%w: an entry of the index is cut short", durable.ErrDamaged)
		return &slot{}
	}
	return s
}

func (r *reader) part() *Part {
	bits, judged := r.number(), r.number()
	p := &Part{overrun: bits&1 != 0, alone: bits&2 != 0, nameless: bits&4 != 0}
	if p.overrun {
		p.judged, p.Views, p.at, p.stepped, p.first, p.last = judged, int(r.number()), r.number(), r.number(), r.number(), r.number()
		return p
	}
	for n := r.number(); n > 0 && !r.short; n-- {
		var v verdict
		if bits&16 != 0 {
			v.model = r.model()
		}
		v.judgement, v.judged = r.judgement(), judged+r.number()
		v.at, v.stepped, v.run, v.uptime = v.judged+r.number(), r.number(), part.Run(r.number()), r.number()
		p.add(v, r.partID)
	}
	r.short = r.short || !p.Exists()
	if bits&8 != 0 {
		p.labels, p.dropped, p.forgotten = readList(r, r.entry), int(r.number()), readList(r, r.unsigned)
	}
	return p
}

func (r *reader) model() fleet.ModelName { return fleet.ModelName(r.text()) }

func (r *reader) unsigned() uint64 { return uint64(r.number()) }

func (r *reader) id() part.EntryID { return part.EntryID{Origin: r.unsigned(), Number: r.unsigned()} }

func (r *reader) entry() (e part.Entry) {
	bits := r.number()
	e.Part, e.Line = r.partID, r.line
	e.Defective, e.Correction, e.SecondLook, e.Challenge = bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0
	if judged := r.number(); judged != 0 {
		e.Judged = time.UnixMilli(judged).UTC()
	}
	e.Received, e.Sending, e.Clocks = r.number(), r.unsigned(), [2]int64{r.number(), r.number()}
	e.Class, e.By, e.Inspector, e.Model = r.text(), r.text(), r.text(), r.text()
	e.Match, e.Owners = part.Match(r.text()), readList(r, r.model)
	e.ID, e.After = r.id(), readList(r, r.id)
	for n := r.number(); n > 0 && !r.short; n-- {
		if e.Taken == nil {
			e.Taken = part.Moment{}
		}
		run := part.Run(r.number())
		e.Taken[run] = r.number()
	}
	if bits&16 != 0 {
		e.Binds = &part.Original{ID: r.id(), Judged: r.number()}
	}
	return e
}

func (r *reader) bare() bare {
	return bare{Entry: r.entry(), fit: r.number(), several: r.number() != 0}
}
