package oip

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "kestrel/oip/internal/inferencepb"
)

// A station names its model in each request, and announces a changeover with the load call of Triton's repository extension.

// oneName makes a Repository of an Inspector.
type oneName struct{ Inspector }

func (oneName) Names() []string { return []string{ModelName} }

func (n oneName) Model(name string) (Inspector, bool) { return n.Inspector, name == ModelName }

func (n oneName) Load(context.Context, string) error {
	if _, serves := n.Serving(); !serves {
		return errNotServing
	}
	return nil
}

// under returns the server for one model name. The empty name is the node as a whole.
func (s *server) under(name string) (*server, error) {
	if name == "" {
		return s, nil
	}
	node, listed := s.models.Model(name)
	if listed {
		return &server{models: s.models, name: name, node: node, bodies: s.bodies}, nil
	}
	names := s.models.Names()
	if len(names) == 1 {
		return s, refuse(http.StatusNotFound, "%w %.70q: the only one is %q", ErrUnknownModel, name, names[0])
	}
	return s, refuse(http.StatusNotFound, "%w %.70q: this line has %.2000s", ErrUnknownModel, name, strings.Join(names, ", "))
}

func errLoadParameters() error {
	return badInput("a load takes no parameters: only a rollout changes a model's files or configuration")
}

func (s *server) load(w http.ResponseWriter, r *http.Request) error {
	body, err := s.bodies.read(w, r, httpContent)
	if err != nil {
		return err
	}
	var call struct{ Parameters map[string]any }
	plain := len(body.data) == 0 || len(body.data) <= maxListText && json.Unmarshal(body.data, &call) == nil && len(call.Parameters) == 0
	body.release()
	if !plain {
		return errLoadParameters()
	}
	// The time limit of the body would end the wait too. Clearing it fails only where there is no socket.
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
	if err := s.models.Load(r.Context(), s.name); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, object{})
}

func (s *server) grpcLoad(w http.ResponseWriter, r *http.Request) error {
	// The call's second field is the model's name, after that of a repository.
	var call pb.ModelChoice
	size, err := s.readProto(w, r, &call)
	if err != nil {
		return err
	}
	name := call.Version
	if _, err := s.under(name); err != nil {
		return err
	}
	switch {
	case name == "":
		return errNoName()
	case size > proto.Size(&pb.ModelChoice{Name: call.Name, Version: name}):
		return errLoadParameters()
	}
	if err := s.models.Load(r.Context(), name); err != nil {
		return err
	}
	return writeProto(w, &emptypb.Empty{})
}
