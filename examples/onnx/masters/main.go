// Command masters writes pictures of plates whose truth is known, as a quality engineer would have them, for
// 'kestrel plant references add'.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kestrel/examples/onnx/plate"
)

func main() {
	if len(os.Args) != 2 || os.Args[1] == "" || os.Args[1][0] == '-' {
		fmt.Fprintln(os.Stderr, "usage: masters DIR\n\nWrites 1,500 defective plates to DIR/defective, and 300 good ones to DIR/good.")
		os.Exit(2)
	}
	if err := errors.Join(write(os.Args[1], "defective", 1500), write(os.Args[1], "good", 300)); err != nil {
		fmt.Fprintln(os.Stderr, "masters:", err)
		os.Exit(1)
	}
}

func write(dir, kind string, count int) error {
	if err := os.MkdirAll(filepath.Join(dir, kind), 0o755); err != nil {
		return err
	}
	for i := range count {
		path := filepath.Join(dir, kind, fmt.Sprintf("%s-%04d.png", kind, i+1))
		if err := os.WriteFile(path, plate.PNG(kind == "defective"), 0o644); err != nil {
			return err
		}
	}
	return nil
}
