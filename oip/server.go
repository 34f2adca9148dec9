package oip

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// Handler returns a camera port with a Judge behind it.
func Handler(judge Judge) http.Handler { return Port(oneImage{judge}) }

// Port returns a node's whole camera port. Its gRPC calls need a server that speaks HTTP/2.
// Unless the node is a Repository, it has the one name ModelName.
func Port(node Inspector) http.Handler {
	models, several := node.(Repository)
	if !several {
		models = oneName{node}
	}
	s := &server{models: models, name: ModelName, node: node, bodies: newBodies()}
	mux := http.NewServeMux()
	mux.Handle("/v2", s.route(http.MethodGet, (*server).metadata))
	mux.Handle("/v2/health/live", s.route(http.MethodGet, (*server).live))
	mux.Handle("/v2/health/ready", s.route(http.MethodGet, (*server).ready))
	for _, model := range []string{"/v2/models/{model}", "/v2/models/{model}/versions/{version}"} {
		mux.Handle(model, s.route(http.MethodGet, (*server).modelMetadata))
		mux.Handle(model+"/ready", s.route(http.MethodGet, (*server).ready))
		mux.Handle(model+"/config", s.route(http.MethodGet, (*server).modelConfig))
		mux.Handle(model+"/infer", only(http.MethodPost, s.infer))
	}
	mux.Handle("/v2/repository/models/{model}/load", s.route(http.MethodPost, (*server).load))
	mux.Handle(grpcService+"{method}", s.route(http.MethodPost, (*server).serveGRPC))
	mux.Handle(grpcHealth+"{method}", s.route(http.MethodPost, (*server).serveGRPC))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		refuseRequest(w, r, refuse(http.StatusNotFound, "there is nothing at %.100q: send parts to %s", r.URL.Path, inferPath))
	})
	return mux
}

type server struct {
	models Repository
	// node is the node under the model name that the request is for.
	name   string
	node   Inspector
	bodies *bodies
}

// route serves a call under the model name in its path.
func (s *server) route(method string, serve func(*server, http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return only(method, func(w http.ResponseWriter, r *http.Request) error {
		named, err := s.under(r.PathValue("model"))
		if err != nil {
			return err
		}
		return serve(named, w, r)
	})
}

// only checks the method itself, because the mux would refuse in plain text and stock clients parse every error as JSON.
func only(method string, serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		if r.Method == method || r.Method == http.MethodHead && method == http.MethodGet {
			err = serve(w, r)
		} else {
			w.Header().Set("Allow", method)
			err = refuse(http.StatusMethodNotAllowed, "use %s, not %.20s", method, r.Method)
		}
		if err != nil {
			refuseRequest(w, r, err)
		}
	}
}

// maxDiscarded bounds the work for a body that has no end.
const maxDiscarded = 16 * MaxBody

// refuseRequest reads what is left of a request after it has answered. Most clients send all of a body before they read
// the answer, and would see only a broken pipe if the connection were closed first.
func refuseRequest(w http.ResponseWriter, r *http.Request, err error) {
	// A 503 is for a body that has been read, or has been cut off for stalling.
	unread := r.ProtoMajor == 1 && r.ContentLength != 0 && statusOf(err) != http.StatusServiceUnavailable
	// These calls fail only where there is no socket, or no station any more.
	socket := http.NewResponseController(w)
	if unread {
		_ = socket.EnableFullDuplex()
		_ = socket.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	writeError(w, err)
	if unread {
		_ = socket.Flush()
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded)
	}
}

func (s *server) infer(w http.ResponseWriter, r *http.Request) error {
	decode := func(b *body) (inference, error) {
		text, tail, err := split(b.data, r.Header.Get(headerJSONLength))
		if err = cmp.Or(err, b.reserve(parseCost(text))); err != nil {
			return inference{}, err
		}
		req, err := parse(text, tail)
		req.model, req.version = r.PathValue("model"), r.PathValue("version")
		return req, err
	}
	return s.inspect(w, r, httpContent, decode, func(req inference, v Verdict) error { return writeVerdict(w, req, v) })
}

// inspect takes a part from its request to its answer, whichever protocol the station speaks.
func (s *server) inspect(
	w http.ResponseWriter, r *http.Request, open opener, decode func(*body) (inference, error), answer func(inference, Verdict) error,
) error {
	began := time.Now()
	body, err := s.bodies.read(w, r, open)
	var req inference
	if err == nil {
		defer body.release()
		req, err = decode(body)
	}
	// Over gRPC, only the body names the model.
	s, unknown := s.under(cmp.Or(r.PathValue("model"), req.model))
	// Another line's node may well lack the name, and the station must still try its other addresses.
	err = cmp.Or(s.checkLine(req.line), unknown, err)
	if err == nil {
		err = s.admit(req)
	}
	if err != nil {
		// Another line's part says nothing of this line, which would look stalled while it rests.
		if !errors.Is(err, errOtherLine) {
			s.node.Refused(statusOf(err))
		}
		return err
	}
	verdict, err := s.node.Inspect(r.Context(), Part{ID: req.part, Images: req.images, Upload: time.Since(began), Keep: body.keep})
	if err != nil {
		return err
	}
	// The node may have swapped since the first check.
	if err := checkVersion(req.version, verdict.Version); err != nil {
		return err
	}
	// A station that reads nothing must not hold its images' memory.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(bodyTimeout))
	return answer(req, verdict)
}

// checkLine gives no 400: the station's other addresses may be right.
func (s *server) checkLine(line string) error {
	if line == "" {
		return nil
	}
	if node := s.node.Describe().Node; lineOf(node) != "" && !SameLine(lineOf(node), line) {
		return fmt.Errorf("this is node %s, which judges no parts of line %.70q: %w", node, line, errOtherLine)
	}
	return nil
}

// admit makes the checks that need the node, but no model.
func (s *server) admit(req inference) (err error) {
	if len(req.outputs.named) > 0 {
		err = s.checkOutputs(req.outputs)
	}
	if err == nil && req.version != "" {
		_, err = s.serving(req.version)
	}
	return err
}

var errOtherLine = errors.New("check the station's addresses")

// checkOutputs blames a request for its outputs only if the node had a model all the while. One that swaps has none of them.
func (s *server) checkOutputs(wanted selection) error {
	_, served := s.node.Serving()
	err := wanted.check(s.node.Describe().outputs())
	if _, serves := s.node.Serving(); err != nil && (!served || !serves) {
		return errNotServing
	}
	return err
}

var errNotServing = errors.New("this node cannot judge at the moment: try a line mate")

// serving returns the version in service, provided that the request names it or none.
func (s *server) serving(named string) (string, error) {
	version, ok := s.node.Serving()
	if !ok {
		return "", errNotServing
	}
	return version, checkVersion(named, version)
}

func checkVersion(named, serving string) error {
	if named != "" && named != serving {
		return refuse(http.StatusNotFound, "this node serves version %q, not %.70q", serving, named)
	}
	return nil
}

type object = map[string]any

func (*server) live(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, object{"live": true})
}

func (s *server) ready(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.serving(r.PathValue("version")); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, object{"name": s.name, "ready": true})
}

func (s *server) metadata(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, s.serverMetadata())
}

func (s *server) modelConfig(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.serving(r.PathValue("version")); err != nil {
		return err
	}
	// Triton writes dimensions as numbers, where protobuf's JSON has strings.
	describe := func(name string, dataType fmt.Stringer, dims []int64) object {
		return object{"name": name, "data_type": dataType.String(), "dims": append([]int64{}, dims...)}
	}
	config := s.config()
	var inputs, outputs []object
	for _, t := range config.Input {
		inputs = append(inputs, describe(t.Name, t.DataType, t.Dims))
	}
	for _, t := range config.Output {
		outputs = append(outputs, describe(t.Name, t.DataType, t.Dims))
	}
	return writeJSON(w, http.StatusOK, object{
		"name": config.Name, "platform": config.Platform, "backend": config.Backend, "max_batch_size": 0, "input": inputs, "output": outputs,
	})
}

func (s *server) modelMetadata(w http.ResponseWriter, r *http.Request) error {
	version, err := s.serving(r.PathValue("version"))
	if err != nil {
		return err
	}
	describe := func(tensors []Tensor) (all []wireTensor) {
		for _, t := range tensors {
			all = append(all, wireTensor{Name: t.Name, Datatype: t.Datatype, Shape: append([]int64{}, t.Shape...)})
		}
		return all
	}
	node := s.node.Describe()
	return writeJSON(w, http.StatusOK, object{
		"name": s.name, "versions": []string{version}, "platform": platform,
		"inputs": describe(node.Inputs), "outputs": describe(node.outputs()),
	})
}

// refusal is an error that is neither a 400 nor a 503.
type refusal struct {
	error
	status int
}

func (r refusal) Unwrap() error { return r.error }

func refuse(status int, format string, args ...any) error {
	return refusal{fmt.Errorf(format, args...), status}
}

func statusOf(err error) int {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status
	}
	if errors.Is(err, ErrBadInput) {
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

func writeError(w http.ResponseWriter, err error) {
	body := errorResponse{Error: err.Error()}
	for name, cause := range causes {
		if errors.Is(err, cause) {
			body.Cause = name
		}
	}
	_ = writeJSON(w, statusOf(err), body) // strings always encode
}

func writeJSON(w http.ResponseWriter, status int, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(status)
	_, _ = w.Write(text) // a station that has gone away has asked a line mate
	return nil
}
