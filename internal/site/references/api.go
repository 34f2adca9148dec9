package references

import (
	"net/http"
	"strconv"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

func (lib *Library) mountAPI(mux *http.ServeMux) {
	mux.Handle("GET "+reference.PathReferences, rpc.AdmitRead(lib.Authorize, lib.serveList, plan.PlantViewer))
	mux.Handle("POST "+reference.PathReferences, rpc.Admit(lib.Authorize, lib.serveAdd, plan.PlantQuality))
	mux.Handle("POST "+reference.PathRemove, rpc.AdmitCall(lib.Authorize, lib.Remove, plan.PlantQuality))
	mux.Handle("GET "+reference.PathFile, rpc.Admit(lib.Authorize, lib.serveFile, plan.PlantViewer))
}

func (lib *Library) serveList(r *http.Request) (reference.Listing, error) {
	query := r.URL.Query()
	listing, err := lib.List(r.Context(), Query{Line: query.Get("line"), MissedBy: plan.Version(query.Get("missed_by"))})
	if err == nil && listing.Partial && lib.Completeness() == NeverCopied {
		return listing, rpc.Errorf(http.StatusServiceUnavailable, "this site agent has yet to copy the other's references")
	}
	return listing, err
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
