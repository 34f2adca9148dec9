package picture

import "os"

// memoryFile returns a temporary file without a name, which is the nearest that macOS has.
func memoryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "kestrel-pixels-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
