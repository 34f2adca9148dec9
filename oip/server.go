package oip

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"
)

const (
	// bodyTimeout bounds how long a station may take to send its image.
	bodyTimeout = 30 * time.Second
	// maxReserve bounds the memory that is set aside on the word of Content-Length alone.
	maxReserve = 4 << 20
)

// Handler returns a node's whole camera port.
func Handler(judge Judge) http.Handler {
	s := &server{judge: judge, buffers: sync.Pool{New: func() any { return new(bytes.Buffer) }}}
	mux := http.NewServeMux()
	mux.Handle("/v2", route(http.MethodGet, serverMetadata))
	mux.Handle("/v2/health/live", route(http.MethodGet, live))
	mux.Handle("/v2/health/ready", route(http.MethodGet, s.ready))
	for _, model := range []string{"/v2/models/{model}", "/v2/models/{model}/versions/{version}"} {
		mux.Handle(model, route(http.MethodGet, s.modelMetadata))
		mux.Handle(model+"/ready", route(http.MethodGet, s.ready))
		mux.Handle(model+"/infer", route(http.MethodPost, s.infer))
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, refuse(http.StatusNotFound, "there is nothing at %.100q: send parts to %s", r.URL.Path, inferPath))
	})
	return mux
}

type server struct {
	judge   Judge
	buffers sync.Pool
}

// route checks the method itself, because the mux would refuse in plain text and stock clients parse every error as JSON.
func route(method string, serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		if model := r.PathValue("model"); model != "" && model != ModelName {
			err = refuse(http.StatusNotFound, "there is no model %.40q: the only one is %q", model, ModelName)
		} else if r.Method == method || r.Method == http.MethodHead && method == http.MethodGet {
			err = serve(w, r)
		} else {
			w.Header().Set("Allow", method)
			err = refuse(http.StatusMethodNotAllowed, "use %s, not %.20s", method, r.Method)
		}
		if err != nil {
			writeError(w, err)
		}
	}
}

func (s *server) infer(w http.ResponseWriter, r *http.Request) error {
	body := s.buffers.Get().(*bytes.Buffer)
	defer s.buffers.Put(body)
	if err := readBody(body, w, r); err != nil {
		return err
	}
	req, err := parse(body.Bytes(), r.Header.Get(headerJSONLength))
	if err != nil {
		return err
	}
	if r.PathValue("version") != "" {
		if _, err := s.serving(r); err != nil {
			return err
		}
	}
	verdict, err := s.judge.Judge(r.Context(), req.part, req.image)
	if err != nil {
		return err
	}
	// The node may have swapped since the first check.
	if err := checkVersion(r, verdict.Version); err != nil {
		return err
	}
	return writeVerdict(w, req, verdict)
}

func readBody(body *bytes.Buffer, w http.ResponseWriter, r *http.Request) error {
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return refuse(http.StatusUnsupportedMediaType, "Content-Encoding %.20q is not supported: send the request uncompressed", encoding)
	}
	if r.ContentLength > MaxBody {
		return tooLarge()
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only where there is no socket
	body.Reset()
	body.Grow(int(min(r.ContentLength, maxReserve)) + bytes.MinRead)
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, MaxBody))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return tooLarge()
	}
	if err != nil {
		return badInput("the body was cut short: %v", err)
	}
	return nil
}

func tooLarge() error {
	return refuse(http.StatusRequestEntityTooLarge, "a request may have at most %d MiB", MaxBody>>20)
}

func writeVerdict(w http.ResponseWriter, req inference, v Verdict) error {
	resp := inferResponse{ID: req.part, Model: ModelName, Version: v.Version}
	resp.Parameters.Epoch, resp.Parameters.Node, resp.Parameters.Reinspect = v.Epoch, v.Node, v.Reinspect
	output := &resp.Outputs[0]
	*output = outputTensor{Name: outputName, Datatype: typeBool, Shape: [1]int{1}}
	if !req.binaryOutput {
		output.Data = []bool{v.Reject}
		return writeJSON(w, http.StatusOK, &resp)
	}
	output.Parameters.BinarySize = new(1)
	text, err := json.Marshal(&resp)
	if err != nil {
		return err
	}
	var reject byte
	if v.Reject {
		reject = 1
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set(headerJSONLength, strconv.Itoa(len(text)))
	_, _ = w.Write(append(text, reject)) // a station that has gone away has asked a line mate
	return nil
}

// serving returns the version in service, provided that the request names it or none.
func (s *server) serving(r *http.Request) (string, error) {
	version, ok := s.judge.Serving()
	if !ok {
		return "", errors.New("this node cannot judge at the moment: try a line mate")
	}
	return version, checkVersion(r, version)
}

func checkVersion(r *http.Request, serving string) error {
	if named := r.PathValue("version"); named != "" && named != serving {
		return refuse(http.StatusNotFound, "this node serves version %q, not %.70q", serving, named)
	}
	return nil
}

type object = map[string]any

func live(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, object{"live": true})
}

func (s *server) ready(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.serving(r); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, object{"name": ModelName, "ready": true})
}

func serverMetadata(w http.ResponseWriter, _ *http.Request) error {
	version := "unknown"
	if build, ok := debug.ReadBuildInfo(); ok {
		version = build.Main.Version
	}
	return writeJSON(w, http.StatusOK, object{"name": "kestrel", "version": version, "extensions": []string{"binary_tensor_data"}})
}

func (s *server) modelMetadata(w http.ResponseWriter, r *http.Request) error {
	version, err := s.serving(r)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, object{
		"name": ModelName, "versions": []string{version}, "platform": "kestrel",
		"inputs":  []object{{"name": inputName, "datatype": typeBytes, "shape": []int{1}}},
		"outputs": []object{{"name": outputName, "datatype": typeBool, "shape": []int{1}}},
	})
}

// refusal is an error that is neither a 400 nor a 503.
type refusal struct {
	error
	status int
}

func refuse(status int, format string, args ...any) error {
	return refusal{fmt.Errorf(format, args...), status}
}

func writeError(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if r, ok := errors.AsType[refusal](err); ok {
		status = r.status
	} else if errors.Is(err, ErrBadInput) {
		status = http.StatusBadRequest
	}
	_ = writeJSON(w, status, errorResponse{err.Error()}) // a string always encodes
}

func writeJSON(w http.ResponseWriter, status int, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(text) // a station that has gone away has asked a line mate
	return nil
}
