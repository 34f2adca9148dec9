package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const (
	joinPrefix = "kstj"
	// pinLength and secretLength count letters of 5 bits each.
	pinLength    = 32
	secretLength = 26
)

// JoinToken lets new machines of one role enrol in one plant. It holds the hash of the CA's certificate, by which they
// know the cluster before they show it the token. It is written kstj/PLANT/ROLE/PIN/SECRET.
type JoinToken struct {
	Plant fleet.PlantID
	Role  Role
	pin   string
}

// JoinRole returns the role of the tokens that enrol machines of this role.
func (r Role) JoinRole() plan.Role { return plan.Role("join-" + r) }

// NewJoinToken makes a join token for the cluster whose CA certificate is at caPath.
func NewJoinToken(caPath string, plant fleet.PlantID, role plan.Role) (string, error) {
	ca, err := readCert(caPath)
	if err != nil {
		return "", err
	}
	machines := strings.TrimPrefix(string(role), "join-")
	return strings.Join([]string{joinPrefix, string(plant), machines, pinOf(ca.Raw), rand.Text()[:secretLength]}, "/"), nil
}

// ParseJoinToken checks a token's form. Its errors do not repeat the text, which is a secret.
func ParseJoinToken(text string) (JoinToken, error) {
	parts := strings.Split(text, "/")
	if parts[0] != joinPrefix {
		return JoinToken{}, errors.New("this is not a join token: 'kestrel token create' with the role join-site or join-node makes one")
	}
	if len(parts) != 5 || len(parts[3]) != pinLength || len(parts[4]) != secretLength {
		return JoinToken{}, errors.New("the join token is not whole: copy it again, on one line")
	}
	return JoinToken{fleet.PlantID(parts[1]), Role(parts[2]), parts[3]}, nil
}

// Fits returns an error unless the token is for machines like the named one.
func (t JoinToken) Fits(name Name) error {
	if t.Plant != name.Plant() || t.Role != name.Role {
		return fmt.Errorf("the join token is for the role %.20s in plant %.80s, so it cannot enrol %s", t.Role, t.Plant, name)
	}
	return nil
}

// TLS returns the configuration with which the new machine calls one that has the role.
func (t JoinToken) TLS(self Name, role Role) *tls.Config {
	return clientTLS(func(state tls.ConnectionState) error {
		ca := state.PeerCertificates[len(state.PeerCertificates)-1]
		if !t.Pins(ca.Raw) {
			return fmt.Errorf("%w: its certificate is not from the join token's cluster", ErrStranger)
		}
		return verify(ca, self, state.PeerCertificates[0], role)
	})
}

// Pins reports whether the certificate is that of the token's CA.
func (t JoinToken) Pins(der []byte) bool { return pinOf(der) == t.pin }

func pinOf(der []byte) string {
	sum := sha256.Sum256(der)
	return base32.StdEncoding.EncodeToString(sum[:])[:pinLength]
}
