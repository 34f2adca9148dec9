package api

import (
	"strings"
	"time"

	"kestrel/internal/plan"
)

// The calls of `kestrel login`, which need no token.
const (
	// PathSignOn gives a DeviceSignOn.
	PathSignOn = "/sign-on/device"
	// PathSignOnWait takes its Attempt, and gives a Session once the person has confirmed it.
	PathSignOnWait = "/sign-on/device/wait"
)

// DeviceSignOn is what a person must confirm at the identity provider, in any browser.
type DeviceSignOn struct {
	Link    string `json:"link"`
	Code    string `json:"code"`
	Attempt string `json:"attempt"`
}

// Session is a person's sign-on. Its Token serves as a bearer token at HQ.
type Session struct {
	Name    string    `json:"name"`
	Role    plan.Role `json:"role"`
	Expires time.Time `json:"expires"`
	Token   string    `json:"token,omitempty"`
}

// Login is what HQ records of a sign-on besides its name, which can change. Releases before 5 recorded none.
type Login struct {
	// Subject is the account, as its subject at the provider's host.
	Subject string `json:"subject,omitempty"`
	// Claimed is an address that the provider has not verified, or else the Subject.
	Claimed string `json:"claimed,omitempty"`
	// Ending is the number of the last ending of the person's sessions before this one began.
	Ending plan.Epoch `json:"ending,omitempty"`
	// Run is the run of HQ in which the session began. An entry has it only if that run had not ended.
	Run plan.RunID `json:"run,omitempty"`
}

// MaxPersonName is the most bytes that the name of someone who signs on may have.
const MaxPersonName = 254

// IsPerson reports whether a name is that of someone who signs on through the identity provider, and so no token's.
func IsPerson(name string) bool { return strings.Contains(name, "@") }
