package e2e

import (
	"bufio"
	"context"
	"io"
	"testing"
)

// A later lab may get the same ports, and would count its parts.
func TestTrafficEndsWithItsLab(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]\n"})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := r.Command(ctx, "lab", "traffic", "--dir", r.Dir())
	notes, err := cmd.StderrPipe()
	must(t, err)
	must(t, cmd.Start())
	_, err = bufio.NewReader(notes).ReadString('\n')
	must(t, err)
	must(t, r.cameras.stop())
	must(t, r.Down())
	_, _ = io.Copy(io.Discard, notes)
	must(t, cmd.Wait())
}
