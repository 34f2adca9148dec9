package mappings

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/rpc"
)

// saving returns the history with a mapping for one header that names the column, or with none.
func saving(t *testing.T, h history, column string) history {
	t.Helper()
	change := labelfile.Change{Header: labelfile.Header{"part", "a", "b", "c"}}
	if column != "" {
		change.Mapping.Columns = map[labelfile.Field]string{labelfile.Result: column}
	}
	h, err := h.changed("quentin", change)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func columns(h history) string {
	var names []string
	for _, s := range h.standing() {
		names = append(names, s.Mapping.Columns[labelfile.Result])
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestAgentsEndAlikeAndLoseNoEdit(t *testing.T) {
	first := saving(t, nil, "a")
	apart := saving(t, first, "b").with(saving(t, first, "c"))
	for name, c := range map[string]struct {
		one, other history
		want       string
	}{
		"an old disk":                 {first, saving(t, first, "b"), "b"},
		"a forgotten one":             {first, saving(t, first, ""), ""},
		"edits while apart":           {saving(t, first, "b"), saving(t, first, "c"), "b c"},
		"an empty disk that is apart": {saving(t, saving(t, first, "b"), "a"), saving(t, nil, "c"), "a c"},
		"a person settles it":         {apart, saving(t, apart, "c"), "c"},
	} {
		if a, b := columns(c.one.with(c.other)), columns(c.other.with(c.one)); a != c.want || b != c.want {
			t.Errorf("%s: got %q and %q", name, a, b)
		}
	}
	if again := saving(t, first, "a"); len(again) != 1 {
		t.Errorf("saving the same again makes %d edits", len(again))
	}
}

func TestMappingsOutliveARestart(t *testing.T) {
	options := Options{Data: t.TempDir()}
	s, err := Open(options)
	if err == nil {
		err = s.merge(saving(t, nil, "a"))
	}
	if err == nil {
		s, err = Open(options)
	}
	if err != nil || columns(s.get()) != "a" {
		t.Errorf("got %v, %v", s, err)
	}
}

func TestBadMappingsAreRefused(t *testing.T) {
	header, exact := labelfile.Header{"part"}, labelfile.Mapping{IDs: "exact"}
	for name, c := range map[string]labelfile.Change{
		"no header":        {Mapping: exact},
		"a huge header":    {Header: labelfile.Header{strings.Repeat("x", maxEditSize)}, Mapping: exact},
		"a terminal code":  {Header: labelfile.Header{"a\x1b[2J"}, Mapping: exact},
		"an unknown field": {Header: header, Mapping: labelfile.Mapping{Columns: map[labelfile.Field]string{"colour": "a"}}},
		"an unknown value": {Header: header, Mapping: labelfile.Mapping{IDs: "hex"}},
		"anything is good": {Header: header, Mapping: labelfile.Mapping{Good: []string{"*"}}},
	} {
		if _, err := (history{}).changed("quentin", c); err == nil || rpc.StatusOf(err) >= http.StatusInternalServerError {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARestoreLeavesANewerMappingInUse(t *testing.T) {
	saved, data := t.TempDir(), t.TempDir()
	old, own := store{path: filepath.Join(saved, File)}, store{path: filepath.Join(data, File)}
	if err := errors.Join(old.merge(saving(t, nil, "a")), own.merge(saving(t, nil, "b")), Restore(saved, data)); err != nil {
		t.Fatal(err)
	}
	s, err := Open(Options{Data: data})
	if err != nil {
		t.Fatal(err)
	}
	if columns(s.get()) != "b" {
		t.Errorf("the mappings %q stand against each other", columns(s.get()))
	}
}

func TestARestoreSettlesOnlyWhatWasEditedAfterItsBackup(t *testing.T) {
	backup := saving(t, nil, "a")
	earlier := saving(t, nil, "b")
	earlier[0].Time = backup[0].Time.Add(-time.Hour)
	for name, c := range map[string]struct {
		own  history
		want string
	}{
		"two newer edits":           {saving(t, saving(t, nil, "b"), "c"), "c"},
		"saved and then forgotten":  {saving(t, saving(t, nil, "b"), ""), ""},
		"an earlier, uncopied edit": {earlier, "a b"},
		"a conflict that it had":    {backup.with(saving(t, nil, "b")), "a b"},
	} {
		restored := func(h history) history { return h.with(backup).with(h.restated(backup)) }
		// Each agent is restored, and one of them twice.
		if got := columns(restored(restored(c.own)).with(restored(c.own))); got != c.want {
			t.Errorf("%s: the mappings are %q", name, got)
		}
	}
}
