package hq

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kestrel/internal/api"
	"kestrel/internal/hq/replica"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
	"kestrel/internal/rpc"
)

const pathOpenAPI = "/v1/openapi"

var (
	viewing       = access{role: plan.Viewer}
	publishing    = access{role: plan.Publisher, changes: true}
	operating     = access{role: plan.Operator, changes: true}
	administering = access{role: plan.Admin, changes: true}
)

// onVersion is the input of a call about one version.
type onVersion[Body any] struct {
	Version plan.Version `path:"version"`
	Body    Body
}

// onName is the input of a call about one token or webhook.
type onName[Body any] struct {
	Name string `path:"name"`
	Body Body
}

// rest is the API under construction.
type rest struct {
	*server
	api huma.API
}

// failure is the body of every error.
type failure struct {
	status  int
	Message string `json:"error"`
}

func (f *failure) Error() string  { return f.Message }
func (f *failure) GetStatus() int { return f.status }

// errorsOnce guards huma's error constructor, which is a variable of its package.
var errorsOnce sync.Once

func newFailure(status int, message string, causes ...error) huma.StatusError {
	const shown = 5
	for _, cause := range causes[:min(len(causes), shown)] {
		// The detail's own text would repeat the whole value.
		if detail, ok := errors.AsType[*huma.ErrorDetail](cause); ok {
			message += fmt.Sprintf("; %.100s: %.200s", detail.Location, detail.Message)
		} else if cause != nil {
			message += "; " + cause.Error()
		}
	}
	return &failure{status, message}
}

// statusOf returns the HTTP status that an error deserves. 503 promises that nothing was changed.
func statusOf(err error) int {
	if status := rpc.StatusOf(err); status != 0 {
		return status
	}
	_, badFile := errors.AsType[*yamlfile.Error](err)
	switch {
	case badFile, errors.Is(err, rollout.ErrBadInput), errors.Is(err, modelstore.ErrBadModel):
		return http.StatusBadRequest
	case errors.Is(err, rollout.ErrRefused):
		return http.StatusConflict
	case errors.Is(err, modelstore.ErrDiskFull):
		return http.StatusInsufficientStorage
	case errors.Is(err, replica.ErrUnknown):
		return http.StatusGatewayTimeout
	}
	return http.StatusServiceUnavailable
}

func (s *server) mountAPI(mux *http.ServeMux) {
	errorsOnce.Do(func() { huma.NewError = newFailure })
	config := huma.DefaultConfig("Kestrel HQ", "1")
	// huma's docs page would load scripts from outside, and its hook would add a field to every body.
	config.OpenAPIPath, config.DocsPath, config.SchemasPath, config.CreateHooks = pathOpenAPI, "", "", nil
	config.RejectUnknownQueryParameters = true
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", schemaName)
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	r := rest{s, humago.New(mux, config)}
	r.viewCalls()
	r.qualityCalls()
	r.modelCalls()
	r.runnerCalls()
	r.rolloutCalls()
	r.approvalCalls()
	r.freezeCalls()
	r.peopleCalls()
	r.tokenCalls()
	r.machineCalls()
	r.webhookCalls()
	r.recoveryCalls()
	r.pageCalls()
}

// operation describes a call. route is a method and a path.
func (r rest) operation(id, route string, a access, summary string) huma.Operation {
	method, path, _ := strings.Cut(route, " ")
	op := huma.Operation{
		OperationID: id, Method: method, Path: path, Summary: summary, Description: fmt.Sprintf("Needs the role %s.", a.role),
		MaxBodyBytes: api.MaxBody + 1, DefaultStatus: http.StatusOK,
	}
	if a.changes && !a.local {
		op.Parameters = []*huma.Param{{
			Name: api.HeaderRequestID, In: "header", Schema: &huma.Schema{Type: huma.TypeString, MaxLength: new(rollout.MaxRequestID)},
			Description: "Any unique text. A repeat with the same one gets the first answer, and changes nothing more.",
		}}
	}
	op.Middlewares = huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
		req, w := humago.Unwrap(ctx)
		r.route(w, req, a, func(w http.ResponseWriter, req *http.Request) { next(humago.NewContext(ctx.Operation(), req, w)) })
	}}
	return op
}

// register adds a call whose handler fills in the whole response.
func register[In, Out any](r rest, op huma.Operation, handle func(context.Context, *In) (*Out, error)) {
	huma.Register(r.api, op, func(ctx context.Context, in *In) (*Out, error) {
		out, err := handle(ctx, in)
		if err != nil {
			return nil, &failure{statusOf(err), err.Error()}
		}
		return out, nil
	})
}

type response[Body any] struct{ Body Body }

// answer adds a call whose handler returns a body.
func answer[In, Body any](r rest, op huma.Operation, handle func(context.Context, *In) (Body, error)) {
	register(r, op, func(ctx context.Context, in *In) (*response[Body], error) {
		body, err := handle(ctx, in)
		return &response[Body]{body}, err
	})
}

// propose wraps the command in a proposal from the request's caller. o may be nil.
func propose(ctx context.Context, o *api.Options, command rollout.Command) proposal {
	c := callerOf(ctx)
	p := proposal{Request: rollout.Request{ID: c.id, By: c.name, Login: c.login, Command: command}, call: c.call}
	if o != nil {
		p.Reason, p.Expect, p.ExpectMark = o.Reason, o.Expect, o.ExpectMark
	}
	return p
}

func octetStream(description string) *huma.RequestBody {
	return &huma.RequestBody{Description: description, Required: true, Content: map[string]*huma.MediaType{"application/octet-stream": {}}}
}
