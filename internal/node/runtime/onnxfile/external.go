package onnxfile

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
)

// place says where a tensor's values lie. The location is nil if they are within the file. Either number may be left out.
func (r *reader) place(tensor []byte) (location []byte, offset, length uint64) {
	for entry := range r.each(tensor, weightExternal) {
		switch value := r.last(entry, entryValue); string(r.last(entry, entryKey)) {
		case "location":
			location = append([]byte{}, value...)
		case "offset":
			offset, _ = strconv.ParseUint(string(value), 10, 63)
		case "length":
			length, _ = strconv.ParseUint(string(value), 10, 63)
		}
	}
	return location, offset, length
}

func (r *reader) noteExternal(tensor []byte) {
	if location, offset, length := r.place(tensor); location != nil {
		r.External = append(r.External, External{r.keep(location), offset + length})
	}
}

// withValues returns a small tensor as if its values were within the file. Any other, or one that cannot be read, has none.
func (r *reader) withValues(tensor []byte) []byte {
	if len(tensor) > maxConstant {
		return tensor
	}
	location, offset, length := r.place(tensor)
	if length > maxConstant || !filepath.IsLocal(string(location)) {
		return tensor
	}
	file, err := os.OpenFile(filepath.Join(r.dir, string(location)), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return tensor
	}
	defer file.Close()
	values, err := io.ReadAll(io.NewSectionReader(file, int64(offset), int64(cmp.Or(length, maxConstant+1))))
	if err != nil || len(values) < int(max(length, 1)) || len(values) > maxConstant {
		return tensor
	}
	return protowire.AppendBytes(protowire.AppendTag(slices.Clone(tensor), weightRaw, protowire.BytesType), values)
}
