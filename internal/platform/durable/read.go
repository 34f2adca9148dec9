package durable

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// pageSize is the least that a bad sector makes unreadable.
const pageSize = 4096

// BadSector reports whether the error is a disk's or a file system's word that stored bytes are damaged.
func BadSector(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) }

// ReadAround fills buf from the offset on. Pages that cannot be read become zeros, and so fail the caller's checksums like
// any other damage; spoiled reports that there were some. What lies past the file's end is left as it was.
func ReadAround(file io.ReaderAt, buf []byte, offset int64) (spoiled bool, _ error) {
	for len(buf) > 0 {
		n, err := file.ReadAt(buf, offset)
		if err == nil || errors.Is(err, io.EOF) {
			break
		}
		if !BadSector(err) {
			return spoiled, err
		}
		next := min(len(buf), n+pageSize-int((offset+int64(n))%pageSize))
		clear(buf[n:next])
		buf, offset, spoiled = buf[next:], offset+int64(next), true
	}
	return spoiled, nil
}

// readFile reads a whole file in the way of ReadAround.
func readFile(path string) (_ []byte, spoiled bool, _ error) {
	raw, err := os.ReadFile(path)
	if !BadSector(err) {
		return raw, false, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, true, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, true, err
	}
	raw = make([]byte, info.Size())
	_, err = ReadAround(file, raw, 0)
	return raw, true, err
}
