package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

// The files of an identity folder. Only HQ's has the last two.
const (
	CAFile      = "ca.pem"
	certFile    = "cert.pem"
	keyFile     = "key.pem"
	keyNameFile = "key.name"
	trustFile   = "trust.json"
	caKeyFile   = "ca-key.pem"
	planKeyFile = "plan-key.pem"
)

func writePEM(dir, name, kind string, der []byte) error {
	return durable.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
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

func readKey(path string) (*ecdsa.PrivateKey, error) {
	return readPEM[*ecdsa.PrivateKey](path, x509.ParsePKCS8PrivateKey)
}
