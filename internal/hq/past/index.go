// Package past is what HQ's state knows of its archive: which segments there are, and enough about each to tell, without
// reading it, whether it has something. It does no I/O.
package past

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"

	"kestrel/internal/plan"
)

// Index lists the archive's segments, oldest first. Each has the entries of the history that follow those of the one before.
type Index struct {
	Segments []Segment `json:"segments,omitempty"`
	// Released is how many of them the state no longer repeats. The rest are still on their way to the plants.
	Released int `json:"released,omitempty"`
}

// Segment describes one file of the archive.
type Segment struct {
	// File is stored like a model. It is encrypted with Key, since the plants keep copies.
	File plan.Model `json:"file"`
	Key  []byte     `json:"key"`
	// Last is the Seq of its last entry, and LastEpoch that entry's epoch.
	Last      uint64     `json:"last"`
	LastEpoch plan.Epoch `json:"last_epoch"`
	// Places has the Place of each entry, packed.
	Places []byte `json:"places"`
	// Names has a sorted hash of four bytes for each version, digest, request id and pair of metadata that it knows.
	Names []byte `json:"names"`
}

// Place is what identifies an entry in a history.
type Place struct {
	Epoch plan.Epoch
	Mark  plan.Mark
}

const hashSize = 4

// Describe returns the description of a segment, without its file. last is the Seq of the last of the places.
func Describe(last uint64, places []Place, names []string) Segment {
	s := Segment{Last: last, LastEpoch: places[len(places)-1].Epoch}
	var epoch plan.Epoch
	for _, p := range places {
		s.Places = binary.BigEndian.AppendUint32(binary.AppendUvarint(s.Places, uint64(p.Epoch-epoch)), uint32(p.Mark))
		epoch = p.Epoch
	}
	hashes := make([]uint32, len(names))
	for i, name := range names {
		hashes[i] = hash(name)
	}
	slices.Sort(hashes)
	for _, h := range slices.Compact(hashes) {
		s.Names = binary.BigEndian.AppendUint32(s.Names, h)
	}
	return s
}

func hash(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// MayKnow reports whether the segment may know one of the names. It is seldom wrong, and never if it says no.
func (s *Segment) MayKnow(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		want := hash(name)
		_, found := sort.Find(len(s.Names)/hashSize, func(i int) int { return cmp.Compare(want, binary.BigEndian.Uint32(s.Names[i*hashSize:])) })
		return found
	})
}

func (s *Segment) places() (all []Place) {
	var epoch plan.Epoch
	for rest := s.Places; len(rest) > 0; {
		rise, n := binary.Uvarint(rest)
		epoch += plan.Epoch(rise)
		all, rest = append(all, Place{epoch, plan.Mark(binary.BigEndian.Uint32(rest[n:]))}), rest[n+hashSize:]
	}
	return all
}

// Out returns the segments whose contents have left the state.
func (x Index) Out() []Segment { return x.Segments[:x.Released] }

// Pending returns the others.
func (x Index) Pending() []Segment { return x.Segments[x.Released:] }

// Sealed returns the Seq of the last entry in any segment, or zero.
func (x Index) Sealed() uint64 { return last(x.Segments) }

// Through returns the Seq of the last entry that may have left the state, or zero.
func (x Index) Through() uint64 { return last(x.Out()) }

func last(segments []Segment) uint64 {
	if len(segments) == 0 {
		return 0
	}
	return segments[len(segments)-1].Last
}

// Files returns those of the segments.
func Files(segments []Segment) []plan.Model {
	files := make([]plan.Model, len(segments))
	for i := range segments {
		files[i] = segments[i].File
	}
	return files
}

// MarkAt returns the mark of an entry from 1 to Through.
func (x Index) MarkAt(seq uint64) plan.Mark {
	s := &x.Segments[sort.Search(x.Released, func(i int) bool { return x.Segments[i].Last >= seq })]
	places := s.places()
	return places[len(places)-1-int(s.Last-seq)].Mark
}

// Opening returns the place of the first entry up to Through that has the epoch or a later one, if there is one.
func (x Index) Opening(epoch plan.Epoch) (Place, bool) {
	i := sort.Search(x.Released, func(i int) bool { return x.Segments[i].LastEpoch >= epoch })
	if i == x.Released {
		return Place{}, false
	}
	places := x.Segments[i].places()
	return places[slices.IndexFunc(places, func(p Place) bool { return p.Epoch >= epoch })], true
}
