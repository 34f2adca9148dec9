package supervisor

import (
	"bytes"
	"debug/elf"
	"os"
)

// maxInterpreters is how many the kernel follows: those of nested scripts, and then the dynamic linker.
const maxInterpreters = 6

// Preread has the kernel cache what a program's start needs from the disk. Go cannot interrupt a thread between fork and
// exec, so if that waited for a disk, the next collection would stop the whole node for as long.
func Preread(paths ...string) {
	for _, path := range paths {
		for depth := 0; path != "" && depth <= maxInterpreters; depth++ {
			path = interpreterOf(path)
		}
	}
}

// interpreterOf reads a file's beginning, and returns the program that the kernel opens next in order to run it, or "".
// It leaves any error for the start to report.
func interpreterOf(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	page := make([]byte, os.Getpagesize())
	n, _ := file.Read(page)
	if script, ok := bytes.CutPrefix(page[:n], []byte("#!")); ok {
		line, _, _ := bytes.Cut(script, []byte("\n"))
		if words := bytes.Fields(line); len(words) > 0 {
			return string(words[0])
		}
	}
	program, err := elf.NewFile(file)
	if err != nil {
		return ""
	}
	for _, segment := range program.Progs {
		if segment.Type == elf.PT_INTERP {
			n, _ = segment.ReadAt(page, 0)
			return string(bytes.TrimRight(page[:n], "\x00"))
		}
	}
	return ""
}
