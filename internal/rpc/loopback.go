package rpc

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
)

// Loopback returns a client whose requests go straight to a handler in this process, with the bearer token.
// Answers stream. Closing an answer's body ends its handler and waits for it.
func Loopback(handler http.Handler, token string) *http.Client {
	return &http.Client{Transport: loopback{handler, token}}
}

type loopback struct {
	handler http.Handler
	token   string
}

func (l loopback) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(req.Context())
	req = req.Clone(ctx)
	req.RequestURI, req.Body = req.URL.RequestURI(), cmp.Or[io.ReadCloser](req.Body, http.NoBody)
	req.Header.Set("Authorization", "Bearer "+l.token)
	reader, writer := io.Pipe()
	body := &loopBody{PipeReader: reader, cancel: cancel}
	w := &loopWriter{body: writer, header: http.Header{}, head: make(chan *http.Response, 1)}
	body.handler.Go(func() {
		defer req.Body.Close()
		defer survivePanic(req, func() {
			w.WriteHeader(http.StatusInternalServerError)
			writer.CloseWithError(io.ErrUnexpectedEOF)
		})
		l.handler.ServeHTTP(w, req)
		w.Flush()
		_ = writer.Close()
	})
	resp := <-w.head
	resp.Body, resp.Request = body, req
	return resp, nil
}

type loopBody struct {
	*io.PipeReader
	cancel  context.CancelFunc
	handler sync.WaitGroup
}

func (b *loopBody) Close() error {
	defer b.handler.Wait()
	b.cancel()
	return b.PipeReader.Close()
}

type loopWriter struct {
	body   io.Writer
	header http.Header
	head   chan *http.Response
	once   sync.Once
}

func (w *loopWriter) Header() http.Header { return w.header }
func (w *loopWriter) Flush()              { w.WriteHeader(http.StatusOK) }

func (w *loopWriter) WriteHeader(status int) {
	w.once.Do(func() {
		w.head <- &http.Response{StatusCode: status, Status: http.StatusText(status), Header: w.header.Clone()}
	})
}

func (w *loopWriter) Write(p []byte) (int, error) {
	w.Flush()
	return w.body.Write(p)
}
