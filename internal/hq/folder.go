package hq

import (
	"errors"
	"fmt"
	"path/filepath"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

// identityFolder is what a replica needs from its identity folder, besides its certificate, and cannot rebuild.
type identityFolder struct {
	authority  *pki.Authority
	firstToken plan.Digest
	size       int
	generation uint64
}

// loadFolder also refuses a number of listed replicas, unless that is zero, with which this one could be part of a second majority.
func loadFolder(dir string, listed int) (f identityFolder, _ error) {
	var keysErr, sizeErr, setErr error
	f.authority, keysErr = pki.LoadAuthority(dir)
	f.size, sizeErr = loadSize(dir)
	f.generation, setErr = ownGeneration(dir)
	if f.size != 0 && listed != 0 && f.size != listed {
		sizeErr = fmt.Errorf("`replicas` lists %d, and the cluster has %d: list them all, or see 'From three replicas to five' in docs/recover.md", listed, f.size)
	}
	tokenErr := durable.Load(filepath.Join(dir, firstTokenFile), firstTokenFormat, &f.firstToken)
	return f, errors.Join(keysErr, sizeErr, setErr, tokenErr)
}

// CheckFolder says what in an identity folder keeps a replica from starting that lists so many replicas. It writes nothing.
func CheckFolder(dir string, listed int) error {
	_, err := loadFolder(dir, listed)
	return err
}
