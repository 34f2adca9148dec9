package config

import (
	"path/filepath"
	"strings"
	"testing"
)

const agentFile = "name: p01/site/1\nreplicas: [hq:7400]\nagents: [a:7401]\n"

func TestABrokerGetsItsSchemesPortAndPathsBesideTheFile(t *testing.T) {
	path := write(t, agentFile+"mqtt: {broker: 'MQTTS://mq/', prefix: acme/, username: k, password: 0123, ca: mq.pem}")
	m, err := LoadMachine(path)
	want := MQTT{Broker: "mqtts://mq:8883", Prefix: "acme", Username: "k", Password: "0123", CA: filepath.Join(filepath.Dir(path), "mq.pem")}
	if err != nil || *m.MQTT != want {
		t.Errorf("got %+v, %v", m.MQTT, err)
	}
}

func TestABadBrokerIsRefusedWithoutItsPassword(t *testing.T) {
	for text, want := range map[string]string{
		"{}":                                      "broker",
		"{broker: 'mq:1883'}":                     "mqtts://HOST:PORT",
		"{broker: 'mqtt://k:secret@mq'}":          "their own fields",
		"{broker: 'mqtt://mq:99999'}":             "mqtts://HOST:PORT",
		"{broker: 'mqtt://mq/topic'}":             "mqtts://HOST:PORT",
		"{broker: 'mqtt://mq', ca: a.pem}":        "are for TLS",
		"{broker: 'mqtts://mq', key: a.pem}":      "both certificate and key",
		"{broker: 'mqtt://mq', prefix: 'a/#'}":    "the prefix",
		"{broker: 'mqtt://mq', prefix: '$SYS'}":   "the prefix",
		"{broker: 'mqtt://mq', prefix: 'a//b'}":   "the prefix",
		"{broker: 'mqtt://mq', password: secret}": "needs a username",
		"{broker: 'mqtt://mq', username: k, password: secret, password_file: f}": "either password",
	} {
		if _, err := LoadMachine(write(t, agentFile+"mqtt: "+text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
	if _, err := LoadMachine(write(t, "name: p01/l01/n1\nagents: [a:7401]\nmqtt: {broker: 'mqtt://mq'}")); err == nil || !strings.Contains(err.Error(), "only for a site agent") {
		t.Errorf("a node's gives %v", err)
	}
}
