package site

import (
	"net/http"
	"path"
	"reflect"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
	"kestrel/internal/site/backup"
)

// pathOpenAPI describes the calls that a plant's own programs make. Like HQ's, it needs no token.
const pathOpenAPI = "/v1/openapi.json"

// documented is one of those calls. in and out are values of the types of its JSON bodies, or else a content type.
type documented struct {
	id, route, summary, roles string
	params                    []*huma.Param
	in, out                   any
}

func param(name, kind, description string) *huma.Param {
	return &huma.Param{Name: name, In: "query", Description: description, Schema: &huma.Schema{Type: kind}}
}

func required(p *huma.Param) *huma.Param {
	p.Required = true
	return p
}

func documentedCalls() []documented {
	const (
		operators  = "plant-operator"
		engineers  = "plant-quality or plant-operator"
		viewers    = "plant-viewer, " + engineers
		inspectors = "labels, " + engineers
	)
	line := func() *huma.Param { return param("line", huma.TypeString, "A production line, such as l01") }
	track := func() *huma.Param {
		return param("line", huma.TypeString, "A production line, such as l01, or one of its models, such as l01@shaft-top")
	}
	return []documented{
		{id: "get-status", route: "GET " + api.PathPlantStatus, roles: viewers, out: api.SiteStatus{}, summary: "Show the plant as this agent sees it"},
		{id: "send-labels", route: "POST " + part.PathLabels, roles: inspectors, in: part.Batch{}, out: part.Saved{}, summary: "Send what inspectors found"},
		{
			id: "get-labels", route: "GET " + part.PathLabels, roles: viewers, out: part.Labels{},
			summary: "List the labels for a part's id", params: []*huma.Param{
				required(param("part", huma.TypeString, "The part's id")),
				param("partial", huma.TypeBoolean, "Answer even if this agent has yet to copy the other's labels"),
			},
		},
		{
			id: "get-queue", route: "GET " + part.PathQueue, roles: inspectors, out: part.Queue{},
			summary: "List the parts whose labels the gate needs most",
			params:  []*huma.Param{line(), param("model", huma.TypeString, "Only the parts that this model needs"), param("limit", huma.TypeInteger, "The most parts to list")},
		},
		{
			id: "list-mappings", route: "GET " + labelfile.PathMappings, roles: "labels, " + viewers, out: labelfile.Known{},
			summary: "List what the plant has said that its label files mean",
		},
		{
			id: "change-mapping", route: "POST " + labelfile.PathMappings, roles: engineers, in: labelfile.Change{}, out: labelfile.Changed{},
			summary: "Save or forget the mapping for the label files with one header",
		},
		{
			id: "send-order", route: "POST " + api.PathPlantOrder, roles: operators, in: api.Order{}, out: api.Receipt{},
			summary: "Roll a version back in this plant, let a line stop for a swap, or start a node that waits",
		},
		{
			id: "prepare-line", route: "POST " + api.PathPlantPrepare, roles: operators, in: api.Prepare{}, out: api.Preparation{},
			summary: "Load a line's next product. Repeat the call while a node is loading",
		},
		{
			id: "get-log", route: "GET " + nodelog.Path, roles: operators, out: nodelog.Log{}, summary: "Show the end of a node's log",
			params: []*huma.Param{required(param("node", huma.TypeString, "A node in full, such as p01/l01/n1"))},
		},
		{
			id: "get-watch", route: "GET " + linewatch.PathWatch, roles: viewers, out: []linewatch.View{},
			summary: "Show each line's alarms and last challenge, or all challenges and acceptances of one line",
			params:  []*huma.Param{param("line", huma.TypeString, "A production line in full, such as p01/l01")},
		},
		{
			id: "accept-normal", route: "POST " + linewatch.PathAccept, roles: engineers, in: linewatch.Acceptance{}, out: linewatch.Receipt{},
			summary: "End a line's alarms, and take what it shows now as normal",
		},
		{
			id: "record-challenge", route: "POST " + linewatch.PathChallenge, roles: engineers, in: linewatch.Challenge{}, out: linewatch.Receipt{},
			summary: "Record a check with known parts that a line has just judged",
		},
		{
			id: "replace-node", route: "POST " + api.PathPlantReplace, roles: operators, in: api.ReplaceRequest{}, out: api.Replacement{},
			summary: "Let a spare take a silent node's name",
		},
		{
			id: "trace", route: "POST " + part.PathTrace, roles: viewers, in: part.Query{}, out: "application/octet-stream",
			summary: "Stream this agent's share of a trace, in kestrel's own blocks. 'kestrel plant trace' joins both agents' into CSV or JSON",
		},
		{
			id: "try-threshold", route: "POST " + part.PathTune, roles: viewers, in: part.Tuning{}, out: part.Tuned{},
			summary: "Count what another threshold would have made of a version's scores",
		},
		{
			id: "get-records", route: "GET " + part.PathRecords, roles: viewers, out: part.Feed{}, summary: "List the next verdicts that this agent has stored",
			params: []*huma.Param{param("after", huma.TypeString, "The cursor of an earlier answer from either agent, or now. Without it the oldest come first")},
		},
		{
			id: "get-backup", route: "GET " + backup.Path, roles: operators, out: "application/x-tar", summary: "Stream a backup of the records, labels, references and mappings",
			params: []*huma.Param{param("partial", huma.TypeBoolean, "Answer even if this agent may lack what the other has")},
		},
		{
			id: "release-records", route: "POST " + part.PathRelease, roles: operators, in: part.Release{}, out: struct{}{},
			summary: "Stop holding a withdrawn version's passes beyond retention",
		},
		{
			id: "list-references", route: "GET " + reference.PathReferences, roles: viewers, out: reference.Listing{},
			summary: "Count each line's references, list those of a line, or list the defects that a version misses",
			params:  []*huma.Param{track(), param("missed_by", huma.TypeString, "Only the defects that this version passes and the one before it rejects")},
		},
		{
			id: "add-references", route: "POST " + reference.PathReferences, roles: engineers, in: formType, out: reference.Added{},
			summary: "Import master images",
			params: []*huma.Param{
				required(track()), required(param("defective", huma.TypeBoolean, "What the images show")),
				param("class", huma.TypeString, "The class of defect, by its name in the fleet file"),
			},
		},
		{
			id: "remove-references", route: "POST " + reference.PathRemove, roles: engineers, in: reference.Removal{}, out: reference.Removed{},
			summary: "Remove references for good",
		},
		{
			id: "get-reference-file", route: "GET " + reference.PathFile, roles: viewers, out: "*/*",
			summary: "Get an image of a reference, as it was sent",
			params: []*huma.Param{
				required(track()), required(param("key", huma.TypeString, "The reference's key")),
				param("input", huma.TypeString, "Which of its images; the first by default"),
			},
		},
	}
}

const formType = "multipart/form-data"

var openAPI = sync.OnceValue(func() *huma.OpenAPI {
	// A schema's name includes its package, as at HQ.
	schemas := huma.NewMapRegistry("#/components/schemas/", func(t reflect.Type, hint string) string {
		for t.Kind() == reflect.Pointer {
			t = t.Elem()
		}
		return path.Base(t.PkgPath()) + "." + huma.DefaultSchemaNamer(t, hint)
	})
	content := func(body any) map[string]*huma.MediaType {
		file := &huma.Schema{Type: huma.TypeString, Format: "binary"}
		switch kind, named := body.(string); {
		case kind == formType:
			return map[string]*huma.MediaType{kind: {Schema: &huma.Schema{
				Type: huma.TypeObject, Properties: map[string]*huma.Schema{reference.DefaultInput: {Type: huma.TypeArray, Items: file}},
				Description: "Each file's name is its id. The images of a part with several inputs follow each other, with one file name and their " +
					"inputs' names as fields. A raw frame has a content type such as 'application/x-tensor; datatype=UINT8; shape=1080x1920'.",
			}}}
		case named:
			return map[string]*huma.MediaType{kind: {Schema: file}}
		}
		return map[string]*huma.MediaType{"application/json": {Schema: schemas.Schema(reflect.TypeOf(body), true, "")}}
	}
	doc := &huma.OpenAPI{
		OpenAPI: "3.1.0", Info: &huma.Info{Title: "Kestrel site agent", Version: "1"}, Security: []map[string][]string{{"token": {}}},
		Components: &huma.Components{Schemas: schemas, SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}},
	}
	for _, call := range documentedCalls() {
		method, at, _ := strings.Cut(call.route, " ")
		op := &huma.Operation{
			OperationID: call.id, Method: method, Path: at, Summary: call.summary, Description: "Needs the role " + call.roles + ".", Parameters: call.params,
			Responses: map[string]*huma.Response{
				"200":     {Description: "OK", Content: content(call.out)},
				"default": {Description: "A refusal. After a 503, repeat the call at either agent", Content: content(rpc.Error{})},
			},
		}
		if call.in != nil {
			op.RequestBody = &huma.RequestBody{Required: true, Content: content(call.in)}
		}
		doc.AddOperation(op)
	}
	return doc
})

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) { rpc.WriteJSON(w, http.StatusOK, openAPI()) }
