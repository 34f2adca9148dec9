package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// The files of an identity folder. Only HQ's has the last two.
const (
	CAFile         = "ca.pem"
	certFile       = "cert.pem"
	keyFile        = "key.pem"
	planPublicFile = "plan.pem"
	caKeyFile      = "ca-key.pem"
	planKeyFile    = "plan-key.pem"
)

func writePEM(dir, name, kind string, der []byte) error {
	mode := os.FileMode(0o644)
	if kind == "PRIVATE KEY" {
		mode = 0o600
	}
	return renameio.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode, renameio.WithTempDir(dir))
}

func writeKey(dir, name string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(dir, name, "PRIVATE KEY", der)
}

// readPEM reads one PEM block, which parse must turn into a T.
func readPEM[T, P any](path string, parse func([]byte) (P, error)) (T, error) {
	var none T
	text, err := os.ReadFile(path)
	if err != nil {
		return none, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return none, fmt.Errorf("%s: not a PEM file", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	value, ok := any(parsed).(T)
	if !ok {
		return none, fmt.Errorf("%s: holds a %T, not a %T", path, parsed, none)
	}
	return value, nil
}

func readCert(path string) (*x509.Certificate, error) {
	return readPEM[*x509.Certificate](path, x509.ParseCertificate)
}
