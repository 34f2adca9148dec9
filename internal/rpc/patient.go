package rpc

import (
	"io"
	"net/http"
	"time"
)

// Patient returns a request's body such that reading fails once its sender has been silent for stall.
func Patient(w http.ResponseWriter, body io.ReadCloser, stall time.Duration) io.ReadCloser {
	return patientBody{body, http.NewResponseController(w), stall}
}

type patientBody struct {
	io.ReadCloser
	control *http.ResponseController
	stall   time.Duration
}

func (b patientBody) Read(buf []byte) (int, error) {
	// Setting a deadline fails only where there is no socket. One left standing would end the request while it is being worked on.
	_ = b.control.SetReadDeadline(time.Now().Add(b.stall))
	defer func() { _ = b.control.SetReadDeadline(time.Time{}) }()
	return b.ReadCloser.Read(buf)
}
