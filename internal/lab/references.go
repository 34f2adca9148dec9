package lab

import (
	"context"
	"os"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
)

// AddReferences imports so many master images of defective parts into a line's set, for simulated models. They are the same
// in every lab.
func (l *Lab) AddReferences(ctx context.Context, line fleet.LineID, count int) error {
	dir, err := os.MkdirTemp(l.dir, "masters-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := traffic.WriteReferences(dir, strings.ReplaceAll(string(line), "/", "-"), count, true); err != nil {
		return err
	}
	_, err = l.Run(ctx, "plant", "references", "add", dir, "--line", string(line), "--defective", "--config", l.PlantConfig(line.Plant()))
	return err
}
