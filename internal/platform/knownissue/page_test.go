package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestThePageListsExactlyTheTestsThatAreExpectedToFail(t *testing.T) {
	root := os.DirFS("../../..")
	var marked []string
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/knownissue/") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			if name, _, _ := strings.Cut(function, "("); strings.Contains(function, "knownissue.Expect(") {
				marked = append(marked, name)
			}
		}
		return err
	})
	page, readErr := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)
	for _, name := range marked {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, and has no line in docs/known-issues.md", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(marked, name) {
			t.Errorf("docs/known-issues.md names %s, which is not expected to fail", name)
		}
	}
}
