package oip

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	pb "kestrel/oip/internal/inferencepb"
)

const grpcService = "/inference.GRPCInferenceService/"

func (s *server) mountGRPC(mux *http.ServeMux) {
	mount(mux, "ServerLive", asking(s.grpcLive))
	mount(mux, "ServerReady", asking(s.grpcReady))
	mount(mux, "ModelReady", asking(s.grpcReady))
	mount(mux, "ServerMetadata", asking(s.grpcServerMetadata))
	mount(mux, "ModelMetadata", asking(s.grpcModelMetadata))
	mount(mux, "ModelConfig", asking(s.grpcConfig))
	mount(mux, "ModelInfer", s.grpcInfer)
}

func mount[In, Out any](mux *http.ServeMux, method string, call func(context.Context, *In) (*Out, error)) {
	codes := map[int]connect.Code{400: connect.CodeInvalidArgument, 404: connect.CodeNotFound, 503: connect.CodeUnavailable}
	withCode := func(ctx context.Context, in *In) (*Out, error) {
		out, err := call(ctx, in)
		if err != nil {
			return nil, connect.NewError(codes[statusOf(err)], err)
		}
		return out, nil
	}
	mux.Handle(grpcService+method, connect.NewUnaryHandlerSimple(grpcService+method, withCode, connect.WithReadMaxBytes(MaxBody)))
}

func asking[Out any](call func(*pb.ModelChoice) (*Out, error)) func(context.Context, *pb.ModelChoice) (*Out, error) {
	return func(_ context.Context, model *pb.ModelChoice) (*Out, error) {
		if err := checkModel(model.Name); err != nil {
			return nil, err
		}
		return call(model)
	}
}

func (s *server) grpcInfer(ctx context.Context, call *pb.Inference) (*pb.Answer, error) {
	req, err := fromProto(call)
	if err == nil {
		err = s.admit(req)
	}
	if err != nil {
		s.node.Refused(statusOf(err))
		return nil, err
	}
	verdict, err := s.node.Inspect(ctx, Part{ID: req.part, Images: req.images, Keep: func() func() { return func() {} }})
	if err == nil {
		err = checkVersion(req.version, verdict.Version)
	}
	return protoVerdict(req, verdict), err
}
