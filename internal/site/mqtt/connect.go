package mqtt

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"kestrel/internal/platform/yamlfile"
)

const (
	// callTimeout bounds a connection's setup, and the wait for each acknowledgement.
	callTimeout = 10 * time.Second
	// The broker declares an agent offline once it has been silent for one and a half times keepAlive.
	keepAlive = 5 * time.Second
	// maxPacket is the largest message that the broker may send the agent.
	maxPacket = 1 << 20
)

// dial reads the certificates anew, as logIn does the password, so that renewing them needs no restart.
func (p *Publisher) dial(ctx context.Context) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: callTimeout}
	addr, secure := p.Address()
	if !secure {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if p.CA != "" {
		text, err := os.ReadFile(p.CA)
		if err != nil {
			return nil, err
		}
		settings.RootCAs = x509.NewCertPool()
		if !settings.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s holds no certificate in PEM form", p.CA)
		}
	}
	if p.Certificate != "" {
		pair, err := tls.LoadX509KeyPair(p.Certificate, p.Key)
		if err != nil {
			return nil, err
		}
		settings.Certificates = []tls.Certificate{pair}
	}
	return (&tls.Dialer{NetDialer: dialer, Config: settings}).DialContext(ctx, "tcp", addr)
}

// logIn starts clean, so that the broker keeps no command for an agent that is away.
func (s *session) logIn(ctx context.Context) error {
	password := s.Password
	if s.PasswordFile != "" {
		text, err := yamlfile.Read(s.PasswordFile)
		if err != nil {
			return err
		}
		password = strings.TrimRight(string(text), "\r\n")
	}
	offline, err := json.Marshal(presence{Agent: s.Self.ID})
	if err != nil {
		return err
	}
	answer, err := s.client.Connect(ctx, &paho.Connect{
		ClientID: strings.ReplaceAll(s.Prefix+"/"+s.Self.ID, "/", "-"), CleanStart: true, KeepAlive: uint16(keepAlive / time.Second),
		Username: s.Username, UsernameFlag: s.Username != "", Password: []byte(password), PasswordFlag: password != "",
		WillMessage: &paho.WillMessage{Topic: s.root + s.presenceTopic(), Payload: offline, QoS: 1, Retain: true},
		Properties:  &paho.ConnectProperties{MaximumPacketSize: new(uint32(maxPacket)), RequestProblemInfo: true},
	})
	switch {
	case err == nil:
		if answer.Properties != nil && answer.Properties.MaximumPacketSize != nil {
			s.packetLimit.Store(int64(*answer.Properties.MaximumPacketSize))
		}
		return nil
	case answer != nil:
		return fmt.Errorf("it refuses the login: %s", (&packets.Connack{ReasonCode: answer.ReasonCode}).Reason())
	}
	return fmt.Errorf("it does not answer a login by MQTT 5: %w", err)
}
