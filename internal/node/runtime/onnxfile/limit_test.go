package onnxfile

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestAFileThatListsMillionsOfThingsIsRefusedByName(t *testing.T) {
	wrap := func(content []byte, fields ...protowire.Number) []byte {
		for _, field := range fields {
			content = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), content)
		}
		return content
	}
	many := func(one []byte) []byte { return bytes.Repeat(one, 2<<20) }
	location := append(wrap([]byte("location"), entryKey), wrap([]byte("a"), entryValue)...)
	for name, graph := range map[string][]byte{
		"inputs":         many(wrap(nil, graphInput)),
		"outputs":        many(wrap(nil, graphOutput)),
		"dimensions":     wrap(many(wrap(nil, shapeDim)), tensorShape, typeTensor, infoType, graphOutput),
		"external files": many(wrap(location, weightExternal, graphWeight)),
	} {
		if _, err := parse("", wrap(append(graph, wrap(nil, graphOutput)...), modelGraph)); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
