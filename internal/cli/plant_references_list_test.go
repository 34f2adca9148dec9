package cli

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/plant/reference/folder"
	"kestrel/internal/rpc"
)

func TestSavingReferencesWritesNoImageOverAnother(t *testing.T) {
	listed := func(key reference.Key, id, class string, origin reference.Origin, inputs ...string) reference.Listed {
		return reference.Listed{Line: "l01", Reference: reference.Reference{Key: key, ID: id, Class: class, Origin: origin}, Inputs: inputs}
	}
	ending := reference.Ending("image/png")
	listing := reference.Listing{References: []reference.Listed{
		listed("1", "A17", "", reference.Collected, "image"),
		listed("2", "a17"+ending, "", reference.Imported, "image"),
		listed("3", "B", "", reference.Imported, "top", "side"),
		listed("4", "B_top"+ending, "", reference.Imported, "image"),
		listed("5", "crack", "", reference.Imported, "image"),
		listed("6", "C", "crack", reference.Imported, "image"),
	}}
	pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != reference.PathFile {
			rpc.WriteJSON(w, http.StatusOK, listing)
			return
		}
		w.Header().Set("Content-Type", "image/png")
		_, _ = w.Write([]byte(r.FormValue("key")))
	})
	dir := t.TempDir()
	kestrel(t, "plant", "references", "list", "--line", "l01", "--save", dir).want(t, exitDone)
	var saved []string
	mustSucceed(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		if data, _ := fs.ReadFile(os.DirFS(dir), name); len(data) > 0 {
			saved = append(saved, string(data))
		}
		return err
	}))
	if slices.Sort(saved); !slices.Equal(saved, []string{"1", "2", "3", "3", "4", "5", "6"}) {
		t.Errorf("the folder has the images %q", saved)
	}
}

func TestARemovalWithAFilterThatChoosesNothingIsRefused(t *testing.T) {
	pretend(t, pki.AgentName("p01", 1), answering(reference.Listing{}))
	for _, filter := range []string{"--collected=false", "--good=false", "--class="} {
		kestrel(t, "plant", "references", "remove", "--all", "--line", "l01", filter).want(t, exitBadInput, filter, "nothing was removed")
	}
}

func TestAnImportNamesEveryFileThatItDidNotSave(t *testing.T) {
	var added reference.Added
	var names []string
	for i := range 50 {
		names = append(names, fmt.Sprintf("cut-%02d.png", i))
		added.Refused = append(added.Refused, reference.Refusal{ID: names[i], Why: "it is cut short"})
	}
	dir := t.TempDir()
	mustSucceed(t, os.WriteFile(filepath.Join(dir, "x"), []byte("D x"), 0o600))
	pretend(t, pki.AgentName("p01", 1), agentWith(api.SiteStatus{}, answering(added)))
	kestrel(t, "plant", "references", "add", dir, "--line", "l01", "--defective").want(t, exitBadInput, names...)
}

func TestSavingReferencesGoesOnPastAnImageThatIsLost(t *testing.T) {
	var listing reference.Listing
	for _, id := range []string{"a-lost", "b", "c-lost"} {
		r := reference.Reference{Key: reference.Key(id), ID: id, Origin: reference.Imported}
		listing.References = append(listing.References, reference.Listed{Line: "l01", Reference: r, Inputs: []string{reference.DefaultInput}})
	}
	pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != reference.PathFile:
			answering(listing)(w, r)
		case r.FormValue("key") == "b":
			_, _ = w.Write([]byte("G b"))
		default:
			refusing(http.StatusNotFound, "no image")(w, r)
		}
	})
	dir := t.TempDir()
	got := kestrel(t, "plant", "references", "list", "--line", "l01", "--save", dir)
	if saved, _ := filepath.Glob(filepath.Join(dir, "*", "*", "*")); len(saved) != 1 || filepath.Base(saved[0]) != "b" {
		t.Errorf("saved %v", saved)
	}
	got.want(t, exitBadInput, `save "a-lost"`, `save "c-lost"`)
}

func TestASavedFolderSaysWhichVersionChoseEachPart(t *testing.T) {
	longest := plan.Version(strings.Repeat("v", 64))
	for _, tc := range []struct {
		id                 string
		origin             reference.Origin
		caughtBy, missedBy plan.Version
		inputs             []string
	}{
		{"A.17", reference.Collected, "v1.2", "", []string{"input"}},
		{"A17", reference.Imported, "v1", "v2", []string{"top", "side"}},
		{strings.Repeat("é", 200), reference.Collected, longest, longest, []string{"image"}},
	} {
		r := reference.Listed{Line: "l01", Inputs: tc.inputs, FalseRejects: 7}
		r.ID, r.Origin, r.CaughtBy, r.MissedBy, r.Time = tc.id, tc.origin, tc.caughtBy, tc.missedBy, time.UnixMilli(1799336589123)
		pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, req *http.Request) {
			if req.URL.Path != reference.PathFile {
				answering(reference.Listing{References: []reference.Listed{r}})(w, req)
				return
			}
			_, _ = w.Write([]byte("G"))
		})
		dir := t.TempDir()
		kestrel(t, "plant", "references", "list", "--line", "l01", "--save", dir).want(t, exitDone)
		found, err := folder.Read(filepath.Join(dir, "l01"), folder.Options{Inputs: tc.inputs})
		mustSucceed(t, err)
		got, ok := reference.ParseSavedName(found.Parts[0].ID)
		if !ok || got.NameTag() != r.NameTag() || !strings.HasSuffix(r.ID, got.ID) {
			t.Errorf("%q is read back as %+v", found.Parts[0].ID, got)
		}
	}
}

func TestSavingReferencesGoesOnPastAnImageThatOnlyADeadAgentHas(t *testing.T) {
	var listing reference.Listing
	for _, id := range []string{"a-away", "b", "c-away"} {
		r := reference.Reference{Key: reference.Key(id), ID: id, Origin: reference.Imported}
		listing.References = append(listing.References, reference.Listed{Line: "l01", Reference: r, Inputs: []string{reference.DefaultInput}})
	}
	pretend(t, pki.AgentName("p01", 1), agentWith(api.SiteStatus{}, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != reference.PathFile:
			answering(listing)(w, r)
		case r.FormValue("key") == "b":
			_, _ = w.Write([]byte("G b"))
		default:
			refusing(http.StatusInternalServerError, "connection refused")(w, r)
		}
	}))
	dir := t.TempDir()
	got := kestrel(t, "plant", "references", "list", "--line", "l01", "--save", dir)
	if saved, _ := filepath.Glob(filepath.Join(dir, "*", "*", "*")); len(saved) != 1 || filepath.Base(saved[0]) != "b" {
		t.Errorf("saved %v", saved)
	}
	got.want(t, exitUnknown, `save "a-away"`, `save "c-away"`)
}
