package config

import (
	"cmp"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"kestrel/internal/platform/yamlfile"
)

// MQTT names the plant's broker, to which a site agent publishes.
type MQTT struct {
	// Broker is mqtt://HOST:PORT or mqtts://HOST:PORT.
	Broker string `yaml:"broker"`
	// Prefix has the levels of each topic that come before the plant's name.
	Prefix       string `yaml:"prefix"`
	Username     string `yaml:"username,omitempty"`
	Password     string `yaml:"password,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
	// CA, Certificate and Key are the paths of PEM files.
	CA          string `yaml:"ca,omitempty"`
	Certificate string `yaml:"certificate,omitempty"`
	Key         string `yaml:"key,omitempty"`
	// Verdicts gives the plant's systems every part's verdict. It is off because part ids must stay in the plant, and the
	// agent cannot see where a broker forwards them. Turn it on if the broker keeps them there. See journal/mqtt.md.
	Verdicts bool `yaml:"verdicts,omitempty"`
}

// Address returns the broker's host and port, and whether it speaks TLS.
func (m MQTT) Address() (addr string, secure bool) {
	scheme, addr, _ := strings.Cut(m.Broker, "://")
	return addr, scheme == "mqtts"
}

const maxPrefix = 200

var topicLevels = regexp.MustCompile(`^[^/+#$\pC]+(/[^/+#\pC]+)*$`)

func readMQTT(file string, v yamlfile.Value) *MQTT {
	if !v.Present() {
		return nil
	}
	f := v.Fields("broker", "prefix", "username", "password", "password_file", "ca", "certificate", "key", "verdicts")
	path := func(key string) string {
		if !f[key].Present() {
			return ""
		}
		return beside(file, f[key], "")
	}
	m := &MQTT{
		Broker: broker(f["broker"].Required()), Prefix: strings.TrimSuffix(f["prefix"].Text("kestrel"), "/"),
		Username: f["username"].Text(""), Password: f["password"].Text(""), PasswordFile: path("password_file"),
		CA: path("ca"), Certificate: path("certificate"), Key: path("key"), Verdicts: f["verdicts"].Bool(),
	}
	switch _, secure := m.Address(); {
	case len(m.Prefix) > maxPrefix || !topicLevels.MatchString(m.Prefix):
		f["prefix"].Failf("the prefix is the start of a topic, such as acme/kestrel: at most %d bytes, with no +, #, leading $ or empty level", maxPrefix)
	case m.Password != "" && m.PasswordFile != "":
		f["password_file"].Failf("give either password or password_file")
	case m.Password+m.PasswordFile != "" && m.Username == "":
		f["username"].Failf("a password needs a username")
	case (m.Certificate == "") != (m.Key == ""):
		v.Failf("give both certificate and key, or neither")
	case m.CA+m.Certificate != "" && !secure:
		f["broker"].Failf("ca and certificate are for TLS, so write the broker as mqtts://HOST")
	}
	return m
}

func broker(v yamlfile.Value) string {
	ports := map[string]string{"mqtt": "1883", "mqtts": "8883"}
	if u, err := url.Parse(v.Text("")); err == nil && ports[u.Scheme] != "" && u.Hostname() != "" && u.User == nil && u.RequestURI() == "/" {
		port := cmp.Or(u.Port(), ports[u.Scheme])
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			return u.Scheme + "://" + net.JoinHostPort(u.Hostname(), port)
		}
	}
	// The text is left out because it may hold a password.
	v.Failf("the broker is written as mqtts://HOST:PORT, or mqtt://HOST:PORT without TLS; username and password have their own fields")
	return ""
}
