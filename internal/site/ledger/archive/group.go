package archive

import (
	"encoding/binary"
	"slices"

	"kestrel/internal/plant/part/seglog"
)

// groupSize cuts a segment into equal stretches. The entries that end in one of them are a group, and are compressed
// together. So a position names its group without a search, and a damaged group is a hole of a known place and size.
const groupSize = 256 << 10

func groupsIn(end seglog.Position) int { return int((end.Offset + groupSize - 1) / groupSize) }

// packGroup takes the entries of the stretch that begins at the offset. It writes their number, three numbers for each of
// them, and then their data. A hole in the log stays one, as an entry without data.
func packGroup(entries []seglog.Entry, offset int64) []byte {
	buf := binary.AppendUvarint(make([]byte, 0, groupSize), uint64(len(entries)))
	for _, e := range entries {
		for _, n := range [...]int64{int64(len(e.Data)), e.Size - int64(len(e.Data)), offset + e.Size - e.Next.Offset} {
			buf = binary.AppendUvarint(buf, uint64(n))
		}
		offset = e.Next.Offset
	}
	for _, e := range entries {
		buf = append(buf, e.Data...)
	}
	return compressor.EncodeAll(buf, nil)
}

// unpackGroup takes the start of the group's stretch. It reports whether the group is whole.
func unpackGroup(packed []byte, at seglog.Position) (entries []seglog.Entry, whole bool) {
	buf, err := decompressor.DecodeAll(packed, nil)
	whole = err == nil
	number := func() int64 {
		n, size := binary.Uvarint(buf)
		buf, whole = buf[max(size, 0):], whole && size > 0 && int64(n) >= 0
		return int64(n)
	}
	var lengths []int64
	for n := number(); n > 0 && whole; n-- {
		length := number()
		size := length + number()
		at.Offset += size - number()
		entries, lengths = append(entries, seglog.Entry{Damaged: length == 0, Next: at, Size: size}), append(lengths, length)
	}
	for i, length := range lengths {
		if !whole || length > int64(len(buf)) {
			return nil, false
		} else if length > 0 {
			entries[i].Data, buf = buf[:length:length], buf[length:]
		}
	}
	return entries, whole
}

func packTimes(times []span) []byte {
	buf, _ := binary.Append(nil, order, times) // a span has a fixed size
	return buf
}

// times returns those of each group's records. If they are damaged, any group may have any time.
func (f *file) times() ([]span, error) {
	times := slices.Repeat([]span{always}, f.Groups)
	data, err := f.extent(f.Groups)
	if isDamage(err) {
		return times, nil
	} else if err == nil {
		_, err = binary.Decode(data, order, times)
	}
	return times, err
}
