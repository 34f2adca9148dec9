package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"kestrel/oip"
)

const (
	// auditShare is the share of passed parts that the lab looks at. It looks at all others.
	auditShare = 0.25
	// maxWaiting is the most labels in one request. While the agents take none, further parts go unlabelled.
	maxWaiting = 100_000
)

type label struct {
	Part      string `json:"part"`
	Line      string `json:"line"`
	Defective bool   `json:"defective"`
}

// qualityLab labels parts, and sends the labels until an agent has saved them.
type qualityLab struct {
	access
	client *http.Client
	counts *tally

	mu      sync.Mutex
	waiting []label
}

func newQualityLab(a access, counts *tally) (*qualityLab, error) {
	text, err := os.ReadFile(a.CA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", a.CA)
	}
	// An agent's certificate need not carry a host name, so the standard check gives way to one of its CA and role.
	config := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		cert := state.PeerCertificates[0]
		if len(cert.URIs) != 1 || cert.URIs[0].Host != "site" {
			return errors.New("the server is not a site agent")
		}
		_, err := cert.Verify(x509.VerifyOptions{Roots: roots})
		return err
	}}
	client := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: config}}
	return &qualityLab{access: a, client: client, counts: counts}, nil
}

// consider goes by the verdict alone, since nobody knows the truth before looking.
func (q *qualityLab) consider(l label, verdict oip.Verdict) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) < maxWaiting && (verdict.Reject || verdict.Reinspect || rand.Float64() < auditShare) {
		q.waiting = append(q.waiting, l)
	}
}

// send offers the waiting labels to each agent in turn. Sending a label twice is safe.
func (q *qualityLab) send(ctx context.Context) {
	q.mu.Lock()
	batch := q.waiting
	q.mu.Unlock()
	if len(batch) == 0 {
		return
	}
	for _, agent := range q.Agents {
		err := q.post(ctx, agent, batch)
		if ctx.Err() != nil {
			return
		}
		q.counts.addLabels(len(batch), err)
		if err == nil {
			q.mu.Lock()
			q.waiting = q.waiting[len(batch):]
			q.mu.Unlock()
			return
		}
	}
}

func (q *qualityLab) post(ctx context.Context, agent string, batch []label) error {
	body, err := json.Marshal(map[string]any{"labels": batch, "partial": true})
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+agent+"/v1/labels", bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+q.Token)
	req.Header.Set("Content-Type", "application/json")
	resp, err := q.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, 1000))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s refused labels: %s", agent, bytes.TrimSpace(answer))
	}
	return err
}
