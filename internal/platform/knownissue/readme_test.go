package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheREADMEListsExactlyTheTestsThatAreExpectedToFail(t *testing.T) {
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
	readme, readErr := fs.ReadFile(root, "README.md")
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(section, -1)
	for _, name := range marked {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, and has no line among the README's known issues", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(marked, name) {
			t.Errorf("the README's known issues name %s, which is not expected to fail", name)
		}
	}
}
