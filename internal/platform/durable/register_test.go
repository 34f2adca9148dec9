package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func reopen(t *testing.T, path string) (*Register, string) {
	t.Helper()
	r, value := &Register{Path: path, Format: 1}, ""
	if err := r.Load(&value); err != nil && !errors.Is(err, os.ErrNotExist) {
		t.Fatal(err)
	}
	return r, value
}

func TestARegisterKeepsTheNewestValueAsItGrowsAndShrinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "register")
	r, _ := reopen(t, path)
	for i, size := range []int{1, 9000, 5, 100_000, 7, 8, 300_000, 2} {
		want := strings.Repeat(string(rune('a'+i)), size)
		if err := r.Save(want); err != nil {
			t.Fatal(err)
		}
		again, got := reopen(t, path)
		if got != want {
			t.Fatalf("save %d: read back %.10q of %d bytes", i, got, len(got))
		}
		if i%3 == 0 {
			r = again
		}
	}
}

func TestATornSaveLeavesTheValueBeforeItAndNoSaveNeedsNewSpace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "register")
	r, _ := reopen(t, path)
	if err := r.Save("first"); err != nil {
		t.Fatal(err)
	}
	made, _ := os.Stat(path)
	for _, value := range []string{"second", "third", "fourth"} {
		_, old := reopen(t, path)
		before, _ := os.ReadFile(path)
		if err := r.Save(value); err != nil {
			t.Fatal(err)
		}
		if now, _ := os.Stat(path); !os.SameFile(made, now) || now.Size() != made.Size() {
			t.Fatal("the save took new space")
		}
		after, _ := os.ReadFile(path)
		start, torn := int(r.seq%2)*r.half, filepath.Join(t.TempDir(), "torn")
		for cut := start; cut < start+100; cut++ {
			if err := os.WriteFile(torn, append(after[:cut:cut], before[cut:]...), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, got := reopen(t, torn); got != old && got != value {
				t.Fatalf("a save of %q over %q, torn at byte %d, left %q", value, old, cut, got)
			}
		}
	}
}

func TestARegisterRefusesANewerFormatAndNoticesDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "register")
	if err := (&Register{Path: path, Format: 2}).Save("new"); err != nil {
		t.Fatal(err)
	}
	if err := (&Register{Path: path, Format: 1}).Load(new(string)); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("a newer format gave %v", err)
	}
	if err := os.WriteFile(path, []byte("junk"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := (&Register{Path: path, Format: 1}).Load(new(string)); !errors.Is(err, ErrDamaged) {
		t.Errorf("junk gave %v", err)
	}
}
