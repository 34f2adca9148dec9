package site

import (
	"bytes"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestTheCopyOfHQsLogTakesTheLongerOfTwoAnswers(t *testing.T) {
	dir := t.TempDir()
	c, err := loadCopy(dir)
	if err != nil {
		t.Fatal(err)
	}
	answer := func(base *rpc.Copy, piece string, entries uint64, whole bool, want string) {
		t.Helper()
		c.extend(&extension{base, rpc.Copy{At: plan.LogPosition{Entries: entries}, Whole: whole, Pieces: [][]byte{[]byte(piece)}}})
		saved, err := loadCopy(dir)
		if err != nil {
			t.Fatal(err)
		}
		if got := string(bytes.Join(saved.get().Pieces, []byte(" "))); got != want {
			t.Errorf("after %q the disk has %q, want %q", piece, got, want)
		}
	}
	answer(c.get(), "..1", 1, true, "..1")
	base := c.get()
	answer(base, "2", 2, false, "..1 2")
	answer(base, "2-4", 4, false, "..1 2-4")
	answer(base, "2-3", 3, false, "..1 2-4")
	answer(base, "..3", 3, true, "..1 2-4")
	answer(base, "..4", 4, true, "..4")
	answer(base, "2-5", 5, false, "..4")
}
