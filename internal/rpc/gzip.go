package rpc

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// worthCompressing is the size below which gzip saves next to nothing.
const worthCompressing = 256

// Compressing makes a client gzip the body of each request that is not tiny. Serve undoes that for any machine with a certificate.
func Compressing(client *http.Client) *http.Client {
	return &http.Client{Transport: compressing{client.Transport}}
}

type compressing struct{ http.RoundTripper }

func (c compressing) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Body == nil || req.Body == http.NoBody || req.ContentLength > 0 && req.ContentLength < worthCompressing {
		return c.RoundTripper.RoundTrip(req)
	}
	defer req.Body.Close()
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.StatelessCompression) // the level is valid
	_, _ = w.Write(body)                                            // a buffer takes all
	_ = w.Close()
	out := req.Clone(req.Context())
	out.Header.Set("Content-Encoding", "gzip")
	out.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed.Bytes())), nil }
	out.Body, _ = out.GetBody()
	out.ContentLength = int64(packed.Len())
	return c.RoundTripper.RoundTrip(out)
}

// gzipReaders saves 40 kB of garbage a call. HQ's leader gets thousands a second, most of them far smaller than that.
var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// unpacked gives its reader back at the end of the body, since the call may then wait for long.
type unpacked struct{ reader *gzip.Reader }

func (u *unpacked) Read(p []byte) (int, error) {
	if u.reader == nil {
		return 0, io.EOF
	}
	n, err := u.reader.Read(p)
	if errors.Is(err, io.EOF) {
		_ = u.Close()
	}
	return n, err
}

func (u *unpacked) Close() error {
	if u.reader != nil {
		gzipReaders.Put(u.reader)
		u.reader = nil
	}
	return nil
}

// uncompressing leaves handlers to bound what they read, as they must for any body.
func uncompressing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 && r.Header.Get("Content-Encoding") == "gzip" {
			plain := &unpacked{reader: gzipReaders.Get().(*gzip.Reader)}
			defer plain.Close()
			if err := plain.reader.Reset(r.Body); err != nil {
				WriteError(w, Errorf(http.StatusBadRequest, "read request: %v", err))
				return
			}
			r = r.Clone(r.Context())
			r.Header.Del("Content-Encoding")
			r.Header.Del("Content-Length")
			r.Body, r.ContentLength = plain, -1
		}
		next.ServeHTTP(w, r)
	})
}
