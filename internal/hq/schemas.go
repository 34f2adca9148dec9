package hq

import (
	"cmp"
	"path"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
)

// publishedNames are the schema names that differ from a type's package and name. Generated clients take their own
// type names from them, so they never change.
var publishedNames = map[reflect.Type]string{
	reflect.TypeFor[api.Totals]():          "status.Totals",
	reflect.TypeFor[api.NodeStatus]():      "status.NodeStatus",
	reflect.TypeFor[api.PlantStatus]():     "status.PlantStatus",
	reflect.TypeFor[api.AgentStatus]():     "status.AgentStatus",
	reflect.TypeFor[api.Delivery]():        "status.Delivery",
	reflect.TypeFor[api.Obstacle]():        "status.Obstacle",
	reflect.TypeFor[api.RolloutStatus]():   "status.RolloutStatus",
	reflect.TypeFor[api.WaveStatus]():      "status.WaveStatus",
	reflect.TypeFor[api.RollbackStatus]():  "status.RollbackStatus",
	reflect.TypeFor[api.Criteria]():        "status.Criteria",
	reflect.TypeFor[api.Explanation]():     "status.Explanation",
	reflect.TypeFor[api.Shortfall]():       "status.Shortfall",
	reflect.TypeFor[api.Preview]():         "status.Preview",
	reflect.TypeFor[api.WavePreview]():     "status.WavePreview",
	reflect.TypeFor[api.LinkPreview]():     "status.LinkPreview",
	reflect.TypeFor[api.RollbackPreview](): "status.RollbackPreview",
	reflect.TypeFor[api.Fallback]():        "status.Fallback",
	reflect.TypeFor[api.Entry]():           "rollout.Entry",
	reflect.TypeFor[api.Result]():          "rollout.Result",
	reflect.TypeFor[api.Token]():           "rollout.Token",
}

// schemaName includes the package, since several have a type Model or Status.
func schemaName(t reflect.Type, hint string) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	name := huma.DefaultSchemaNamer(t, hint)
	if t.PkgPath() == "" {
		return name
	}
	return cmp.Or(publishedNames[t], path.Base(t.PkgPath())+"."+name)
}
