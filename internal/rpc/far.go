package rpc

import (
	"crypto/tls"
	"net/http"
	"net/url"
)

// MaxConnections is how many a download opens to one replica. At a round trip of 150 ms and 0.1% loss, CUBIC needs about
// 40 to carry 100 Mbps. Small proxies allow 100 in all.
const MaxConnections = 64

// NewFarClient returns a bulk client for downloads over a link, which keeps their many connections open between requests.
func NewFarClient(config *tls.Config, proxy *url.URL) *http.Client {
	transport := newTransport(config, proxy)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = MaxConnections, MaxConnections
	return &http.Client{Transport: transport}
}
