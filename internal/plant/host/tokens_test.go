package host

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func TestAnEmptySecretIsNoToken(t *testing.T) {
	p := &plan.Plan{Tokens: []plan.Token{
		{Name: "empty", Role: plan.PlantOperator, Hash: pki.HashToken("")},
		{Name: "sound", Role: plan.PlantOperator, Hash: pki.HashToken("secret")},
	}}
	for header, want := range map[string]string{"": "", "Bearer ": "", "Basic secret": "", "Bearer secret": "sound"} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Authorization", header)
		if name, err := Authorize(p, r, plan.PlantOperator); name != want || (err == nil) != (want != "") {
			t.Errorf("%q is taken for %q: %v", header, name, err)
		}
	}
}
