package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNameAndTokenComeFromTheEnvironmentOrAFile(t *testing.T) {
	t.Setenv("NODE_NAME", "p01/l01/n7")
	path := write(t, "name: {env: NODE_NAME}\njoin:\n  file: token\nagents: [a:7401]")
	if m, err := LoadMachine(path); err != nil || m.Name != "p01/l01/n7" || !strings.Contains(m.JoinMissing, "token: no such file") {
		t.Errorf("an enrolled machine needs no token, but without one the result is %+v, %v", m, err)
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(path), "token"), []byte("\ufeffkstj/x\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if m, err := LoadMachine(path); err != nil || m.Join != "kstj/x" || m.JoinMissing != "" {
		t.Errorf("%+v, %v", m, err)
	}
	for name, want := range map[string]string{
		"{env: KESTREL_UNSET}":      "the variable KESTREL_UNSET holds nothing",
		"{file: absent}":            "no such file",
		"{env: NODE_NAME, file: x}": "either",
		"{}":                        "either",
		"{variable: NODE_NAME}":     "env, file",
	} {
		if _, err := LoadMachine(write(t, "agents: [a:7401]\nname: "+name)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestATokenThatIsGivenAsTheNameIsNotRepeated(t *testing.T) {
	secret := strings.Repeat("S", 26)
	for _, token := range []string{"kst_" + secret, "kstj/p01/node/" + strings.Repeat("P", 32) + "/" + secret} {
		t.Setenv("TOKEN", token)
		for _, name := range []string{token, "{env: TOKEN}"} {
			_, err := LoadMachine(write(t, "agents: [a:7401]\nname: "+name))
			if err == nil || strings.Contains(err.Error(), secret[:8]) || !strings.Contains(err.Error(), "like a token") {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
