package oip

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "kestrel/oip/internal/inferencepb"
)

// A gRPC library would read each message into memory of its own, outside MaxBodyMemory. These calls have one message each way,
// which needs only a prefix and two trailers beyond what net/http does.
const (
	grpcService = "/inference.GRPCInferenceService/"
	grpcHealth  = "/grpc.health.v1.Health/"
	grpcType    = "application/grpc"
	// grpcPrefix is the size of what comes before a message: a byte that says whether it is compressed, and its length.
	grpcPrefix = 5
)

// grpcCodes gives gRPC's status code for each of HTTP's that the port uses.
var grpcCodes = map[int]string{
	http.StatusOK:                    "0",
	http.StatusBadRequest:            "3",  // INVALID_ARGUMENT
	http.StatusNotFound:              "5",  // NOT_FOUND
	http.StatusRequestEntityTooLarge: "8",  // RESOURCE_EXHAUSTED
	http.StatusUnsupportedMediaType:  "12", // UNIMPLEMENTED
	http.StatusNotImplemented:        "12",
	http.StatusServiceUnavailable:    "14", // UNAVAILABLE
}

func (s *server) serveGRPC(w http.ResponseWriter, r *http.Request) error {
	if !strings.HasPrefix(r.Header.Get("Content-Type"), grpcType) || r.ProtoMajor != 2 {
		return refuse(http.StatusUnsupportedMediaType, "this path is for gRPC: over plain HTTP, send parts to %s", inferPath)
	}
	w.Header().Set("Content-Type", grpcType)
	w.Header().Set("Grpc-Accept-Encoding", "gzip,deflate")
	status := http.StatusOK
	if err := s.callGRPC(w, r); err != nil {
		status = statusOf(err)
		w.Header().Set(http.TrailerPrefix+"Grpc-Message", url.PathEscape(err.Error()))
	}
	w.Header().Set(http.TrailerPrefix+"Grpc-Status", grpcCodes[status])
	// Without this, net/http would state the length of a short answer, and clients stop reading before the trailers.
	_ = http.NewResponseController(w).Flush()
	return nil
}

func (s *server) callGRPC(w http.ResponseWriter, r *http.Request) error {
	switch method := r.PathValue("method"); method {
	case "ModelInfer":
		return s.inspect(w, r, grpcContent, decodeInference, func(req inference, v Verdict) error { return writeProto(w, protoVerdict(req, v)) })
	case "ServerLive":
		return s.answerQuestion(w, r, (*server).grpcLive)
	case "ServerReady", "ModelReady":
		return s.answerQuestion(w, r, (*server).grpcReady)
	case "Check":
		return s.checkHealth(w, r)
	case "ServerMetadata":
		return s.answerQuestion(w, r, (*server).grpcServerMetadata)
	case "ModelMetadata":
		return s.answerQuestion(w, r, (*server).grpcModelMetadata)
	case "ModelConfig":
		return s.answerQuestion(w, r, (*server).grpcConfig)
	case "RepositoryModelLoad":
		return s.grpcLoad(w, r)
	default:
		return refuse(http.StatusNotImplemented, "a node has no call %.60q: send parts with ModelInfer", method)
	}
}

// readProto reads the message of a call that brings no part, and returns its size.
func (s *server) readProto(w http.ResponseWriter, r *http.Request, message proto.Message) (int, error) {
	body, err := s.bodies.read(w, r, grpcContent)
	if err != nil {
		return 0, err
	}
	defer body.release()
	return len(body.data), unmarshal(body, message)
}

// answerQuestion serves a call about the node, or one of its model names.
func (s *server) answerQuestion(w http.ResponseWriter, r *http.Request, call func(s *server, version string) (proto.Message, error)) error {
	var model pb.ModelChoice
	if _, err := s.readProto(w, r, &model); err != nil {
		return err
	}
	named, err := s.under(model.Name)
	if err != nil {
		return err
	}
	answer, err := call(named, model.Version)
	if err != nil {
		return err
	}
	return writeProto(w, answer)
}

// checkHealth answers gRPC's standard probe, for the server or any service of it.
func (s *server) checkHealth(w http.ResponseWriter, r *http.Request) error {
	body, err := s.bodies.read(w, r, grpcContent)
	if err != nil {
		return err
	}
	body.release()
	// HealthCheckResponse has the wire form of this message.
	const serving, notServing = 1, 2
	if _, ok := s.node.Serving(); ok {
		return writeProto(w, wrapperspb.Int32(serving))
	}
	return writeProto(w, wrapperspb.Int32(notServing))
}

func decodeInference(b *body) (inference, error) {
	var call pb.Inference
	if err := unmarshal(b, &call); err != nil {
		return inference{}, err
	}
	return fromProto(&call)
}

// grpcContent returns a call's message without its compression, and the length of that.
func grpcContent(r *http.Request) (io.Reader, int64, error) {
	var prefix [grpcPrefix]byte
	if _, err := io.ReadFull(r.Body, prefix[:]); err != nil {
		return nil, 0, readFailure(err)
	}
	encoding := ""
	if prefix[0] != 0 {
		encoding = r.Header.Get("Grpc-Encoding")
	}
	length := int64(binary.BigEndian.Uint32(prefix[1:]))
	return uncompressed(io.LimitReader(r.Body, length), length, encoding)
}

func writeProto(w http.ResponseWriter, message proto.Message) error {
	framed, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, grpcPrefix), message)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(framed[1:], uint32(len(framed)-grpcPrefix))
	_, _ = w.Write(framed) // a station that has gone away has asked a line mate
	return nil
}
