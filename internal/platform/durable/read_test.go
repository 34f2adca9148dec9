package durable

import (
	"bytes"
	"syscall"
	"testing"
)

// badPage is a file of ones whose second page cannot be read. As the kernel does, it first gives what lies before that.
type badPage struct{}

func (badPage) ReadAt(buf []byte, offset int64) (int, error) {
	for i := range buf {
		if (offset+int64(i))/pageSize == 1 {
			return i, syscall.EIO
		}
		buf[i] = 1
	}
	return len(buf), nil
}

func TestABadSectorCostsOnlyItsPage(t *testing.T) {
	buf, want := make([]byte, 3*pageSize), bytes.Repeat([]byte{1}, 3*pageSize)
	clear(want[pageSize-100 : 2*pageSize-100])
	if spoiled, err := ReadAround(badPage{}, buf, 100); !spoiled || err != nil || !bytes.Equal(buf, want) {
		t.Errorf("got %t, %v, and %d zeros", spoiled, err, bytes.Count(buf, []byte{0}))
	}
}
