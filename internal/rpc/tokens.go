package rpc

import (
	"context"
	"net/http"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// Authorizer returns the name of the request's token, if that has one of the roles. Its error goes to WriteError.
type Authorizer = func(*http.Request, ...plan.Role) (who string, err error)

// Admit serves the requests whose token has one of the roles. If serve returns an error, it must have written nothing.
func Admit(authorize Authorizer, serve func(w http.ResponseWriter, r *http.Request, who string) error, roles ...plan.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := authorize(r, roles...)
		if err == nil {
			err = serve(w, r, who)
		}
		if err != nil {
			WriteError(w, err)
		}
	})
}

// AdmitCall is Admit for a Small call that takes and gives JSON. It reads no body before the token is accepted.
func AdmitCall[In, Out any](authorize Authorizer, serve func(ctx context.Context, who string, in In) (Out, error), roles ...plan.Role) http.Handler {
	return Admit(authorize, func(w http.ResponseWriter, r *http.Request, who string) error {
		call := func(ctx context.Context, _ pki.Name, in In) (Out, error) { return serve(ctx, who, in) }
		Small(Handle(call)).ServeHTTP(w, r)
		return nil
	}, roles...)
}

// AdmitRead is Admit for a call without a body that gives JSON.
func AdmitRead[Out any](authorize Authorizer, serve func(*http.Request) (Out, error), roles ...plan.Role) http.Handler {
	return Admit(authorize, func(w http.ResponseWriter, r *http.Request, _ string) error {
		out, err := serve(r)
		if err == nil {
			WriteJSON(w, http.StatusOK, out)
		}
		return err
	}, roles...)
}
