package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
)

// askForTrunk connects and sends the request for the upgrade, but reads no answer. The connection closes when ctx ends.
// net/http only finds the way, through a proxy if need be, since it would let nothing follow a request before its answer.
func askForTrunk(ctx context.Context, opener *http.Transport, addr string) (*tls.Conn, error) {
	const http1 = "http/1.1"
	req, err := newPost(ctx, addr, pathTrunk, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", trunkProtocol)
	opener = opener.Clone()
	opener.TLSClientConfig.NextProtos = []string{http1}
	opener.TLSNextProto = map[string]func(string, *tls.Conn) http.RoundTripper{http1: func(_ string, conn *tls.Conn) http.RoundTripper {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		return handOver{conn}
	}}
	resp, err := opener.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	conn, handed := resp.Body.(*tls.Conn)
	if !handed {
		_ = resp.Body.Close()
		return nil, errNoTrunk
	}
	if pinged, ok := conn.NetConn().(*pingedConn); ok {
		pinged.handshaken()
	}
	_ = req.Write(conn) // the read fails too, but first gets the replica's reason
	return conn, nil
}

// handOver is an http.RoundTripper that sends nothing, and gives its connection as the answer's body.
type handOver struct{ conn *tls.Conn }

func (h handOver) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: h.conn}, nil
}

// trunkAccepted reads the answer to askForTrunk. A replica that refuses has run none of the calls that followed it.
func trunkAccepted(r *bufio.Reader) error {
	resp, err := http.ReadResponse(r, nil) //nolint:bodyclose // closing it would wait for the rest of a refusal
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		return errNoTrunk
	}
	return err
}
