package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

type state struct {
	Epoch int
	Note  string
}

func TestSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "folder", "state")
	var got state
	if err := Load(path, 2, &got); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("before the first save: %v", err)
	}
	for _, want := range []state{{1, "a long first note <&>"}, {2, "é"}} {
		if err := Save(path, 2, want); err != nil {
			t.Fatal(err)
		}
		if err := Load(path, 3, &got); err != nil || got != want {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	}
	if err := Load(path, 1, &got); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("read by an older release: %v", err)
	}
	if names, _ := os.ReadDir(filepath.Dir(path)); len(names) != 1 {
		t.Errorf("files left behind: %v", names)
	}
}

func TestDamageNeverGivesAnotherValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	want := state{17, "note"}
	if err := Save(path, 1, want); err != nil {
		t.Fatal(err)
	}
	good, _ := os.ReadFile(path)
	for i := range good {
		damaged := [][]byte{good[:i]}
		for bit := range 8 {
			flipped := append([]byte(nil), good...)
			flipped[i] ^= 1 << bit
			damaged = append(damaged, flipped)
		}
		for _, content := range damaged {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			var got state
			if err := Load(path, 1, &got); !errors.Is(err, ErrDamaged) && (err != nil || got != want) {
				t.Fatalf("%q gave %v, %v", content, got, err)
			}
		}
	}
}

func TestLock(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	first, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("second lock: %v", err)
	}
	first.Close()
	again, err := Lock(dir)
	if err != nil {
		t.Fatalf("after Close: %v", err)
	}
	again.Close()
}
