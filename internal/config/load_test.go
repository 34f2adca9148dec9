package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/google/go-cmp/cmp"
)

func write(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "kestrel.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMachineReadsWhatMarshalWrites(t *testing.T) {
	want := Machine{
		Name: "p01/l01/n1", Join: "kstj/x", Identity: "/etc/kestrel", Data: "/var/lib/kestrel", Listen: ":7443", Advertise: "[fd00::1]:7443", Camera: "n1:8000",
		Replicas: []string{"hq1:7443"}, Agents: []string{"a:7443", "b:7443"}, Proxy: "http://proxy:3128", PlantProxy: "http://lan:3128",
	}
	text, err := yaml.Marshal(want)
	if err != nil {
		t.Fatal(err)
	}
	got, err := LoadMachine(write(t, string(text)))
	if diff := cmp.Diff(want, got); diff != "" || err != nil {
		t.Fatal(diff, err)
	}
	if got.HQProxy().Host != "proxy:3128" || got.LANProxy().Host != "lan:3128" || (Machine{}).HQProxy() != nil {
		t.Errorf("the proxies are %v and %v", got.HQProxy(), got.LANProxy())
	}
}

func TestAShortFileGetsItsRolesDefaults(t *testing.T) {
	lists := Machine{Replicas: []string{"hq:7400"}, Agents: []string{"a:7401", "b:7411"}}
	for name, want := range map[string][4]string{
		"hq/1":       {"/var/lib/kestrel/hq/identity", "/var/lib/kestrel/hq/data", ":7400", ""},
		"p01/site/2": {"/var/lib/kestrel/site/identity", "/var/lib/kestrel/site/data", ":7411", ""},
		"p01/l01/n1": {"/var/lib/kestrel/node/identity", "/var/lib/kestrel/node/data", ":7402", ":8000"},
	} {
		m, err := LoadMachine(write(t, "name: "+name+"\nreplicas: "+lists.Replicas[0]+"\nagents: ["+strings.Join(lists.Agents, ", ")+"]"))
		if got := [4]string{m.Identity, m.Data, m.Listen, m.Camera}; got != want || err != nil {
			t.Errorf("%s gets %q, %v", name, got, err)
		}
	}
}

func TestPathsAreRelativeToTheFile(t *testing.T) {
	path := write(t, "replicas: hq1:7443\nca: keys/ca.pem\ntoken: kst_x\n")
	got, err := LoadOperator(path)
	want := Operator{Replicas: []string{"hq1:7443"}, CA: filepath.Join(filepath.Dir(path), "keys", "ca.pem"), Token: "kst_x"}
	if diff := cmp.Diff(want, got); diff != "" || err != nil {
		t.Error(diff, err)
	}
}

func TestFaultsNameTheLine(t *testing.T) {
	const start = "name: p01/site/2\nreplicas: hq:1\n"
	for text, want := range map[string]string{
		"agents: a:1":                                "kestrel.yaml:1: name is missing",
		"name: p01/n1":                               `kestrel.yaml:1: "p01/n1" is not a machine's name`,
		start:                                        "kestrel.yaml:1: list the addresses of the plant's one or two site agents",
		start + "agents: a:1":                        "kestrel.yaml:3: this is p01/site/2, so its own address must be number 2",
		start + "agents: [a:1, a:1]":                 "kestrel.yaml:3: a:1 is listed twice",
		start + "agents: 0.0.0.0:1":                  `kestrel.yaml:3: "0.0.0.0:1" names no machine`,
		start + "data: d\nidentity: d/i":             "kestrel.yaml:4: the identity folder must lie outside",
		start + "listen: 7443\n":                     `kestrel.yaml:3: "7443" is not an address`,
		start + "listen: a:1\nagents: [https://a:1]": `kestrel.yaml:4: "https://a:1" is not an address`,
		start + "listen: a:1\nproxy: proxy:3128":     "kestrel.yaml:4: a proxy is written as",
		start + "lisen: a:1":                         `kestrel.yaml:3: unknown field "lisen"`,
	} {
		if _, err := LoadMachine(write(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v; want %q", text, err, want)
		}
	}
}

func TestAnErrorRepeatsNoSecretThatBeginsWithAStar(t *testing.T) {
	_, err := LoadMachine(write(t, "name: hq/1\nsign_on:\n  client_secret: *s3cret\n"))
	if err == nil || !strings.Contains(err.Error(), ":3: ") || strings.Contains(err.Error(), "s3cret") {
		t.Errorf("got %v", err)
	}
}
