package part

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// blockFormat 2 added the uptime, the score and the flags from flagUnscored on.
const blockFormat = 2

// MaxBlock is the most records in a block.
const MaxBlock = 512

// Header says where a block of records belongs. The blocks of one boot of one node are numbered without holes, and
// each boot names the one before, so that whatever is missing can be seen to be.
type Header struct {
	Node fleet.NodeID
	// Boot is random for each start of the node. Seq counts its blocks from 0.
	Boot, Seq uint64
	// Previous is set in block 0. It is the boot before this one, or zero if the node knew of none.
	// OtherDisk says that the node's journal lacked that boot, because its disk is new or has been put back.
	Previous  uint64
	OtherDisk bool
	// Last marks the last block of a boot that ended in good order.
	Last bool
	// Sealed is the node's wall clock when it made the block. The clock was not set between that and any of the records.
	Sealed time.Time
	// Uptime is how long the boot had run by then, on a clock that cannot be set. It is zero in format 1.
	Uptime time.Duration
	// Cleared is an epoch whose plan withdraws no version that the node uses after this block, or zero. It follows the
	// records, so only Decoder gives it.
	Cleared plan.Epoch
	// No later verdict of the boot has an epoch below Floor, and no earlier one an epoch above Ceiling. Each model name
	// stamps its own, so the block's records may not show that. Each is zero where they do, and only Decoder gives them.
	Floor, Ceiling plan.Epoch
	// Bounded says that the node gives those, as one of release 4 does not.
	Bounded bool
}

// Epochs returns the lowest and the highest epoch of some records, or zeros if there are none.
func Epochs(records []Record) (lowest, highest plan.Epoch) {
	for i := range records {
		e := records[i].Epoch
		lowest, highest = cmp.Or(min(lowest, e), lowest, e), max(highest, e)
	}
	return lowest, highest
}

// The flags that start each record. The commonest come first, so that most records need one byte for them.
const (
	flagReject = 1 << iota
	flagOther
	flagOtherReject
	flagCandidateGave
	flagCandidateOther
	flagContext // epoch, versions, rollout and wave follow, because they differ from the record before
	flagReinspect
	flagLate
	flagFailed
	flagUnscored // no score follows the id
	flagSkipped
	flagBaselineLate
	flagBaselineFailed
	flagWeight // a number ends the record, which earlier releases wrote and nothing reads
	flagUntrusted
	flagOverCap
)

// setting is what seldom changes from one record to the next.
type setting struct {
	epoch, rollout plan.Epoch
	version, other plan.Version
	wave           int
}

func flag(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

func (r *Record) flags() uint64 {
	return flag(flagReject, r.Reject) | flag(flagUnscored, !r.Scored) |
		flag(flagOther, r.Other != "") | flag(flagOtherReject, r.OtherReject) | flag(flagSkipped, r.Skipped) |
		flag(flagCandidateGave, r.Candidate == VerdictSide) | flag(flagCandidateOther, r.Candidate == OtherSide) |
		flag(flagLate, r.Late) | flag(flagBaselineLate, r.BaselineLate) |
		flag(flagFailed, r.Failed) | flag(flagBaselineFailed, r.BaselineFailed) |
		flag(flagReinspect, r.Reinspect) | flag(flagOverCap, r.OverCap) | flag(flagUntrusted, r.Untrusted)
}

// EncodeBlock returns the form in which records are stored and shipped. Times are differences and ids omit the start
// that they share with the one before, so a record with a serial number takes about ten bytes.
func EncodeBlock(h Header, records []Record) []byte {
	buf := make([]byte, 0, 64+8*len(records))
	buf = appendText(append(buf, blockFormat), string(h.Node))
	at := h.Sealed.UnixMilli()
	buf = appendNumbers(buf, h.Boot, h.Seq, h.Previous, flag(1, h.Last)|flag(2, h.OtherDisk)|flag(4, h.Bounded), uint64(at), uint64(h.Uptime.Milliseconds()), uint64(len(records)))
	var last setting
	var id string
	for i := range records {
		r := &records[i]
		c := setting{epoch: r.Epoch, rollout: r.Rollout, version: r.Version, other: r.Other, wave: r.Wave}
		if r.Other == "" {
			c.other = last.other
		}
		buf = appendNumbers(buf, r.flags()|flag(flagContext, c != last))
		if c != last {
			buf = appendNumbers(buf, uint64(c.epoch), uint64(c.rollout), uint64(c.wave))
			buf = appendText(appendText(buf, string(c.version)), string(c.other))
		}
		buf = binary.AppendVarint(buf, r.Time.UnixMilli()-at)
		next := r.ID[:min(len(r.ID), MaxID)]
		shared := 0
		for shared < min(len(id), len(next)) && id[shared] == next[shared] {
			shared++
		}
		buf = appendText(appendNumbers(buf, uint64(shared)), next[shared:])
		if r.Scored {
			buf = binary.LittleEndian.AppendUint32(buf, math.Float32bits(r.Score))
		}
		last, id, at = c, next, r.Time.UnixMilli()
	}
	named := slices.ContainsFunc(records, func(r Record) bool { return r.Model != "" })
	variants := hasVariants(records)
	bounded := h.Floor != 0 || h.Ceiling != 0 || variants
	if h.Cleared != 0 || named || bounded {
		buf = appendNumbers(buf, uint64(h.Cleared))
	}
	if named || bounded {
		buf = appendModels(buf, records)
	}
	if bounded {
		buf = appendNumbers(buf, uint64(h.Floor), uint64(h.Ceiling))
	}
	if variants {
		buf = appendVariants(buf, records)
	}
	return buf
}

// appendModels ends a block with the number of each record's model name. A new number is followed by the name.
func appendModels(buf []byte, records []Record) []byte {
	var names []fleet.ModelName
	for i := range records {
		name := records[i].Model
		if n := slices.Index(names, name); n >= 0 {
			buf = appendNumbers(buf, uint64(n))
			continue
		}
		buf = appendText(appendNumbers(buf, uint64(len(names))), string(name))
		names = append(names, name)
	}
	return buf
}

func (r *reader) models(records []Record) {
	var names []fleet.ModelName
	for i := range records {
		n := r.number()
		if n > uint64(len(names)) {
			r.fail()
			return
		}
		if n == uint64(len(names)) {
			names = append(names, fleet.ModelName(r.bytes()))
		}
		records[i].Model = names[n]
	}
}

func appendNumbers(buf []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

func appendText(buf []byte, s string) []byte { return append(appendNumbers(buf, uint64(len(s))), s...) }

var errMalformed = errors.New("a block of part records is malformed")

// reader takes values from buf. After a fault it returns zeros.
type reader struct {
	buf []byte
	// at moves, and not buf, since each store of a pointer costs a write barrier while the collector runs.
	at     int
	err    error
	format uint64
}

func (r *reader) rest() []byte { return r.buf[r.at:] }

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest())
	if size <= 0 {
		r.fail()
		return 0
	}
	r.at += size
	return n
}

func (r *reader) signed() int64 {
	n := r.number()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *reader) bytes() []byte {
	size := r.number()
	if size > uint64(len(r.rest())) {
		r.fail()
		return nil
	}
	text := r.rest()[:size]
	r.at += int(size)
	return text
}

func (r *reader) score() float32 {
	if len(r.rest()) < 4 {
		r.fail()
		return 0
	}
	score := math.Float32frombits(binary.LittleEndian.Uint32(r.rest()))
	r.at += 4
	return score
}

func (r *reader) fail() {
	r.at = len(r.buf)
	if r.err == nil {
		r.err = errMalformed
	}
}

func (r *reader) header() Header {
	r.format = r.number()
	if r.format > blockFormat {
		r.at, r.err = len(r.buf), fmt.Errorf("part records have format %d, and this release reads only %d: run a newer kestrel", r.format, blockFormat)
	}
	h := Header{Node: fleet.NodeID(r.bytes()), Boot: r.number(), Seq: r.number(), Previous: r.number()}
	flags := r.number()
	h.Last, h.OtherDisk, h.Bounded = flags&1 != 0, flags&2 != 0, flags&4 != 0
	h.Sealed = time.UnixMilli(int64(r.number()))
	if r.format >= 2 {
		h.Uptime = time.Duration(r.number()) * time.Millisecond
	}
	return h
}

// DecodeHeader returns a block's header.
func DecodeHeader(block []byte) (Header, error) {
	r := reader{buf: block}
	h := r.header()
	return h, r.err
}

// Decoder decodes blocks, and reuses its memory. The zero value is ready.
type Decoder struct {
	records []Record
	ids     []byte
	ends    []int
}

// Decode returns a block's header and records. The slice is valid until the next call.
func (d *Decoder) Decode(block []byte) (Header, []Record, error) {
	r := reader{buf: block}
	h := r.header()
	count := r.number()
	if count > MaxBlock {
		r.fail()
	}
	d.records, d.ids, d.ends = d.records[:0], d.ids[:0], d.ends[:0]
	var c setting
	var id []byte
	at := h.Sealed.UnixMilli()
	for ; count > 0 && r.err == nil; count-- {
		flags := r.number()
		if r.format < 2 {
			flags |= flagUnscored
		}
		if flags&flagContext != 0 {
			c = setting{
				epoch: plan.Epoch(r.number()), rollout: plan.Epoch(r.number()), wave: int(r.number()),
				version: plan.Version(r.bytes()), other: plan.Version(r.bytes()),
			}
		}
		at += r.signed()
		shared, rest := r.number(), r.bytes()
		if shared > uint64(len(id)) || int(shared)+len(rest) > MaxID {
			r.fail()
			break
		}
		start := len(d.ids)
		d.ids = append(append(d.ids, id[:shared]...), rest...)
		id, d.ends = d.ids[start:], append(d.ends, len(d.ids))
		d.records = append(d.records, Record{})
		record := &d.records[len(d.records)-1]
		c.fill(record, flags, at)
		if record.Scored {
			record.Score = r.score()
		}
		if flags&flagWeight != 0 {
			r.number()
		}
	}
	if len(r.rest()) > 0 {
		h.Cleared = plan.Epoch(r.number())
	}
	if len(r.rest()) > 0 {
		r.models(d.records)
	}
	if len(r.rest()) > 0 {
		h.Floor, h.Ceiling = plan.Epoch(r.number()), plan.Epoch(r.number())
	}
	if len(r.rest()) > 0 {
		r.variants(d.records)
	}
	if r.err != nil {
		return h, nil, r.err
	}
	ids, start := string(d.ids), 0 // one allocation for all of the block's ids
	for i, end := range d.ends {
		d.records[i].ID, start = ids[start:end], end
	}
	return h, d.records, nil
}

// fill sets the fields of a zero record where it lies, since a copy would cost as much again.
func (c *setting) fill(r *Record, flags uint64, unixMilli int64) {
	r.Time, r.Epoch, r.Version, r.Rollout, r.Wave = time.UnixMilli(unixMilli), c.epoch, c.version, c.rollout, c.wave
	r.Reject, r.OtherReject = flags&flagReject != 0, flags&flagOtherReject != 0
	r.Late, r.Failed, r.Reinspect = flags&flagLate != 0, flags&flagFailed != 0, flags&flagReinspect != 0
	r.BaselineLate, r.BaselineFailed = flags&flagBaselineLate != 0, flags&flagBaselineFailed != 0
	r.Scored, r.Skipped, r.Untrusted = flags&flagUnscored == 0, flags&flagSkipped != 0, flags&flagUntrusted != 0
	r.OverCap = flags&flagOverCap != 0
	if flags&flagOther != 0 {
		r.Other = c.other
	}
	if flags&flagCandidateGave != 0 {
		r.Candidate = VerdictSide
	} else if flags&flagCandidateOther != 0 {
		r.Candidate = OtherSide
	}
}
