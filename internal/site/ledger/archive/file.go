package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"kestrel/internal/platform/durable"
)

// A sealed file has its summary, a table of extents, the extents, and the summary again, so that no one bad sector costs
// the whole file. The extents are the groups, then the times of all groups, and then the buckets of ids.
const (
	// stampSize is that of the summary's length and checksum, which are the file's first and last bytes.
	stampSize = 8
	// slotSize is that of an extent's offset, length and checksum.
	slotSize = 16
	// maxExtent bounds the memory that a damaged length can ask for.
	maxExtent = 64 << 20
	// syncEvery keeps a large file from holding up the sync of a plan.
	syncEvery = 16 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
	// These fail only on a bad option. Random ids repeat nothing, and shrink by their entropy coding alone.
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(groupSize), zstd.WithEncoderConcurrency(4))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// file is a sealed file. It is closed when it leaves the log, which frees its room at once, whoever is still reading.
type file struct {
	summary
	handle *os.File
	path   string
	size   int64
	// table is the offset of the table of extents.
	table int64
	// worn says that it has damage which writing it again would mend.
	worn atomic.Bool
}

// openFile gives a file without a summary if both copies are damaged.
func openFile(path string) (*file, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &file{handle: handle, path: path}
	if f.size, err = handle.Seek(0, io.SeekEnd); err == nil {
		err = f.loadSummary()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), handle.Close())
	}
	return f, nil
}

func (f *file) loadSummary() error {
	copies, err := f.summaries()
	if err != nil || len(copies) == 0 {
		return err
	}
	f.table = stampSize + int64(len(copies[0]))
	text, err := decompressor.DecodeAll(copies[0], nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, &f.summary)
}

// summaries returns the copies of the summary that are whole.
func (f *file) summaries() (copies [][]byte, _ error) {
	for _, at := range []int64{0, f.size - stampSize} {
		stamp, err := f.read(at, stampSize)
		var data []byte
		if err == nil {
			size, start := int64(order.Uint32(stamp)), int64(stampSize)
			if at > 0 {
				start = at - size
			}
			data, err = f.read(start, size)
		}
		if err == nil && checksum(0, data) == order.Uint32(stamp[4:]) {
			copies = append(copies, data)
		} else if err != nil && !isDamage(err) {
			return nil, err
		}
	}
	return copies, nil
}

func isDamage(err error) bool { return errors.Is(err, durable.ErrDamaged) }

// checksum depends on the extent's number, so that neither zeros nor another extent's slot pass.
func checksum(n int, data []byte) uint32 { return crc32.Update(uint32(n)+1, castagnoli, data) }

// read takes a file that has been closed for a damaged one.
func (f *file) read(offset, size int64) ([]byte, error) {
	if offset < 0 || size > maxExtent || offset > f.size-size {
		return nil, durable.ErrDamaged
	}
	buf := make([]byte, size)
	_, err := durable.ReadAround(f.handle, buf, offset)
	if errors.Is(err, os.ErrClosed) {
		return nil, durable.ErrDamaged
	}
	return buf, err
}

func (f *file) extent(n int) ([]byte, error) {
	slot, err := f.read(f.table+int64(n)*slotSize, slotSize)
	if err != nil {
		return nil, err
	}
	data, err := f.read(int64(order.Uint64(slot)), int64(order.Uint32(slot[8:])))
	if err == nil && checksum(n, data) != order.Uint32(slot[12:]) {
		return nil, durable.ErrDamaged
	}
	return data, err
}

// verify checks both summaries, and the extents from the given one on. It tells pace of the bytes that it reads.
func (f *file) verify(first int, pace func(bytes int) error) error {
	copies, err := f.summaries()
	if err == nil && len(copies) < 2 {
		err = durable.ErrDamaged
	}
	for n := first; err == nil && n < f.extents(); n++ {
		var data []byte
		if data, err = f.extent(n); err == nil {
			err = pace(len(data))
		}
	}
	return err
}

// syncing writes to a file, and syncs it as it grows.
type syncing struct {
	file     *os.File
	unsynced int
}

func (s *syncing) Write(data []byte) (int, error) {
	n, err := s.file.Write(data)
	s.unsynced += n
	if err == nil && s.unsynced > syncEvery {
		s.unsynced, err = 0, s.file.Sync()
	}
	return n, err
}

// writeFile writes a sealed file, whose extents fill gives to add in their order.
func writeFile(ctx context.Context, to *os.File, s *summary, fill func(add func(extent []byte) error) error) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	packed := compressor.EncodeAll(text, nil)
	stamp := order.AppendUint32(order.AppendUint32(nil, uint32(len(packed))), checksum(0, packed))
	head := slices.Concat(stamp, packed)
	offset := int64(len(head) + s.extents()*slotSize)
	if _, err := to.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	body, n := bufio.NewWriterSize(&syncing{file: to}, groupSize), 0
	err = fill(func(extent []byte) error {
		head = order.AppendUint32(order.AppendUint32(order.AppendUint64(head, uint64(offset)), uint32(len(extent))), checksum(n, extent))
		n, offset = n+1, offset+int64(len(extent))
		_, err := body.Write(extent)
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	_, _ = body.Write(append(packed, stamp...)) // Flush repeats any error
	_, err = to.WriteAt(head, 0)
	return errors.Join(err, body.Flush())
}
