package modelstore

import (
	"regexp"
	"slices"
	"strings"

	"kestrel/internal/plan"
)

func within(path, folder string) bool { return strings.HasPrefix(path, folder+"/") }

// FolderDigest returns the digest that Scan would give one of the model's folders.
func (u *Upload) FolderDigest(folder string) (plan.Digest, error) {
	var files []file
	for _, f := range u.m.files {
		if within(f.Path, folder) {
			f.Path = f.Path[len(folder)+1:]
			files = append(files, f)
		}
	}
	m, err := newManifest(files)
	if err != nil {
		return plan.Digest{}, err
	}
	return m.model.Digest, nil
}

// runnerProgram matches a program in a runner's folder, and gives that folder.
var runnerProgram = regexp.MustCompile(`^(.+)/linux-[a-z0-9]+/kestrel-[^/]+$`)

// Weights returns the hash of the largest file besides model.json and any runner, or zero if there is none.
func (u *Upload) Weights() plan.Digest {
	var runners []string
	for _, f := range u.m.files {
		if match := runnerProgram.FindStringSubmatch(f.Path); match != nil {
			runners = append(runners, match[1])
		}
	}
	var largest file
	for _, f := range u.m.files {
		ofRunner := slices.ContainsFunc(runners, func(folder string) bool { return within(f.Path, folder) })
		if f.Path != "model.json" && !ofRunner && f.Size > largest.Size {
			largest = f
		}
	}
	return largest.Hash
}
