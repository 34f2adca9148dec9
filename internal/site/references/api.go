package references

import (
	"context"
	"net/http"
	"strconv"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

func (lib *Library) mountAPI(mux *http.ServeMux) {
	handle := func(route string, role plan.Role, serve func(w http.ResponseWriter, r *http.Request, who string) error) {
		mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			who, err := lib.Authorize(r, role)
			if err == nil {
				err = serve(w, r, who)
			}
			if err != nil {
				rpc.WriteError(w, err)
			}
		})
	}
	handle("GET "+reference.PathReferences, plan.PlantViewer, lib.serveList)
	handle("POST "+reference.PathReferences, plan.PlantQuality, lib.serveAdd)
	handle("POST "+reference.PathRemove, plan.PlantQuality, lib.serveRemove)
	handle("GET "+reference.PathFile, plan.PlantViewer, lib.serveFile)
}

func (lib *Library) serveList(w http.ResponseWriter, r *http.Request, _ string) error {
	query := r.URL.Query()
	listing, err := lib.List(r.Context(), Query{Line: query.Get("line"), MissedBy: plan.Version(query.Get("missed_by"))})
	if err == nil && listing.Partial && lib.Completeness() == NeverCopied {
		return rpc.Errorf(http.StatusServiceUnavailable, "this site agent has yet to copy the other's references")
	}
	if err == nil {
		rpc.WriteJSON(w, http.StatusOK, listing)
	}
	return err
}

func (lib *Library) serveAdd(w http.ResponseWriter, r *http.Request, who string) error {
	query := r.URL.Query()
	defective, err := strconv.ParseBool(query.Get("defective"))
	if err != nil {
		return rpc.Errorf(http.StatusBadRequest, "say what the images show: defective=true or defective=false")
	}
	r.Body = rpc.Patient(w, r.Body, api.MaxStall) // a dead sender must not hold up every import
	form, err := r.MultipartReader()
	if err != nil {
		return rpc.Errorf(http.StatusBadRequest, "send the files as multipart/form-data")
	}
	added, err := lib.Add(r.Context(), Import{By: who, Line: query.Get("line"), Defective: defective, Class: query.Get("class")}, reference.ReadUploads(form))
	if err == nil {
		rpc.WriteJSON(w, http.StatusOK, added)
	}
	return err
}

func (lib *Library) serveRemove(w http.ResponseWriter, r *http.Request, who string) error {
	rpc.Small(rpc.Handle(func(ctx context.Context, _ pki.Name, removal reference.Removal) (reference.Removed, error) {
		return lib.Remove(ctx, who, removal)
	})).ServeHTTP(w, r)
	return nil
}

func (lib *Library) serveFile(w http.ResponseWriter, r *http.Request, _ string) error {
	query := r.URL.Query()
	frame, err := lib.Frame(r.Context(), query.Get("line"), reference.Key(query.Get("key")))
	if err != nil {
		return err
	}
	file, err := frame.Input(query.Get("input"))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", reference.ContentType(file))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(file.Data) // a caller that has gone away will ask again
	return nil
}
