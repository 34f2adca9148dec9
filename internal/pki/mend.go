package pki

import (
	"errors"
	"log/slog"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

// MendTrust gives an HQ replica's identity folder a new list of what it trusts, if that is damaged. The replica has the plan
// keys, and must bring the revocations back from its other records.
func MendTrust(dir string) error {
	_, damage := readTrust(dir)
	if !errors.Is(damage, durable.ErrDamaged) {
		return nil
	}
	a, err := loadSecrets(dir)
	if err != nil {
		return errors.Join(damage, err)
	}
	keys, err := a.lineage(0)
	if err != nil {
		return err
	}
	slog.Warn("writing the list of trusted keys anew", "error", damage)
	return durable.Save(filepath.Join(dir, trustFile), trustFormat, savedTrust{PlanKeys: keys})
}
