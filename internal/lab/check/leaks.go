package check

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"slices"

	"kestrel/internal/lab/tap"
	"kestrel/internal/lab/traffic"
)

// runName is how much of a part's id is random for the run, and the same in all of its parts.
const runName = 8

// leaks searches for images, and the ids of parts and references, where none may be.
type leaks struct {
	Finding
	needles         [][]byte
	messages, files int
	// controls counts the finds inside plants, which show that the search can find anything.
	controls int
}

func (l *leaks) learn(part string) {
	if l.needles == nil && len(part) >= runName {
		l.needles = slices.Concat(spellings(part[:runName]), spellings(traffic.ImageMark), spellings(traffic.ReferencePrefix))
	}
}

// spellings returns the text as it is, in hex, and in base64 at each of its three alignments.
func spellings(text string) [][]byte {
	all := [][]byte{[]byte(text), hex.AppendEncode(nil, []byte(text))}
	for skip := range 3 {
		rest := []byte(text[skip:])
		all = append(all, base64.StdEncoding.AppendEncode(nil, rest[:len(rest)/3*3]))
	}
	return all
}

func (l *leaks) finds(content []byte) bool {
	return slices.ContainsFunc(l.needles, func(needle []byte) bool { return bytes.Contains(content, needle) })
}

func (l *leaks) searchMessage(m tap.Message) {
	if !m.ToHQ {
		return
	}
	if l.messages++; l.finds([]byte(m.Head)) || l.finds(m.Body) {
		l.breach("%s sent a part's id or image to %s%s at %s", m.From, m.To, m.Path, stamped(m.Time))
	}
}

func (l *leaks) report(f *Finding) {
	f.include(l.Finding)
	f.count(l.messages, "messages to HQ")
	f.count(l.files, "files at HQ searched")
	if l.controls == 0 {
		f.Untested = append(f.Untested, "part id found inside a plant, to show that the search works")
	}
}

// SearchFolder looks for part ids and images in the folder of a machine that has stopped. A replica must have none.
func (r *Record) SearchFolder(machine string, atHQ bool, folder fs.FS) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := &r.leaks
	return fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !atHQ && l.controls > 0 {
			return err
		}
		content, err := fs.ReadFile(folder, name)
		switch found := l.finds(content) || l.finds([]byte(name)); {
		case found && atHQ:
			l.breach("%s has a part's id or image in %s", machine, name)
		case found:
			l.controls++
		case atHQ:
			l.files++
		}
		return err
	})
}
