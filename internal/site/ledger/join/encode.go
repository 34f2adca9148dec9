package join

import (
	"encoding/binary"
	"fmt"

	"kestrel/internal/platform/durable"
)

// A value in the store is varints and texts. Times are differences from the part's first, which are mostly zero.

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

func (e *entry) encode() []byte {
	buf := appendNumbers(make([]byte, 0, 32), int64(flags(e.reused, len(e.waiting) > 0))|int64(len(e.parts))<<2)
	for i := range e.parts {
		p := &e.parts[i]
		bits := flags(p.lapped, p.otherJudged != 0, p.dropped != 0)
		buf = appendNumbers(buf, int64(bits), int64(p.Views), p.at, p.first-p.at, p.last-p.at, p.judged-p.at)
		buf = appendLabels(p.encode(buf), p.labels)
		if p.otherJudged != 0 {
			buf = appendNumbers(buf, p.otherJudged)
		}
		if p.dropped != 0 {
			buf = appendNumbers(buf, int64(p.dropped))
		}
	}
	if len(e.waiting) > 0 {
		buf = appendLabels(buf, e.waiting)
	}
	if e.reused {
		buf = appendNumbers(buf, e.first, e.again-e.first)
	}
	return buf
}

func appendLabels(buf []byte, labels []label) []byte {
	buf = appendNumbers(buf, int64(len(labels)))
	for _, l := range labels {
		more := l.sending != 0 || l.clocks != [2]int64{}
		buf = appendText(appendNumbers(buf, int64(flags(l.defective, l.correction, l.secondLook, more)), l.judged, l.received), l.class)
		if more {
			buf = appendNumbers(buf, int64(l.sending), l.clocks[0], l.clocks[1])
		}
	}
	return buf
}

// reader takes values from the start of buf. Past its end it returns zeros.
type reader struct {
	buf   []byte
	short bool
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

func decode(value []byte) (e entry, _ error) {
	if value == nil {
		return e, nil
	}
	r := reader{buf: value}
	head := r.number()
	e.reused = head&1 != 0
	for n := head >> 2; n > 0 && !r.short; n-- {
		e.parts = append(e.parts, r.part())
	}
	if head&2 != 0 {
		e.waiting = r.labels()
	}
	if e.reused {
		e.first = r.number()
		e.again = e.first + r.number()
	}
	if r.short {
		return entry{}, fmt.Errorf("%w: an entry of the index is cut short", durable.ErrDamaged)
	}
	return e, nil
}

func (r *reader) part() (p Part) {
	bits := r.number()
	p.Views, p.at = int(r.number()), r.number()
	p.first, p.last, p.judged = p.at+r.number(), p.at+r.number(), p.at+r.number()
	p.judgement, p.labels, p.lapped = r.judgement(), r.labels(), bits&1 != 0
	if bits&2 != 0 {
		p.otherJudged = r.number()
	}
	if bits&4 != 0 {
		p.dropped = int(r.number())
	}
	return p
}

func (r *reader) labels() (labels []label) {
	for n := r.number(); n > 0 && !r.short; n-- {
		bits := r.number()
		l := label{
			defective: bits&1 != 0, correction: bits&2 != 0, secondLook: bits&4 != 0,
			judged: r.number(), received: r.number(), class: r.text(),
		}
		if bits&8 != 0 {
			l.sending, l.clocks = uint64(r.number()), [2]int64{r.number(), r.number()}
		}
		labels = append(labels, l)
	}
	return labels
}
