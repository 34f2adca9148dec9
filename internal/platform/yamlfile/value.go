package yamlfile

import (
	"strings"

	"github.com/goccy/go-yaml/ast"
)

// document is what the values of one file share.
type document struct {
	name    string
	anchors map[string]ast.Node
	read    int
	err     error
}

func (d *document) fail(line int, format string, args ...any) {
	if d.err == nil {
		d.err = Position{d.name, line}.Errorf(format, args...)
	}
}

// Visit collects the anchors.
func (d *document) Visit(n ast.Node) ast.Visitor {
	if anchor, ok := n.(*ast.AnchorNode); ok {
		name := anchor.Name.GetToken().Value
		if d.anchors[name] != nil {
			d.fail(lineOf(n), "the anchor %.80q is defined twice", name)
		}
		d.anchors[name] = anchor.Value
	}
	return d
}

// value looks through anchors, aliases and tags.
func (d *document) value(name string, line int, n ast.Node) Value {
	for d.err == nil {
		if d.read++; d.read > maxValues {
			d.fail(line, "the file holds more than %d values once its aliases are expanded", maxValues)
		}
		switch wrapper := n.(type) {
		case *ast.AnchorNode:
			n = wrapper.Value
		case *ast.TagNode:
			n = wrapper.Value
		case *ast.AliasNode:
			if n = d.anchors[wrapper.Value.GetToken().Value]; n == nil {
				// The text is not repeated, since it may be a secret.
				d.fail(line, "a value that begins with * names an anchor, and there is none of that name: put it in quotes%s", quoteStar)
			}
		default:
			return Value{d, name, line, n}
		}
	}
	return Value{d, name, line, nil}
}

// Value is one place in a document. It may be absent, and then its methods return their defaults.
type Value struct {
	doc  *document
	name string
	line int
	node ast.Node
}

// Err returns the first fault found anywhere in the document, which is an *Error.
func (v Value) Err() error { return v.doc.err }

// Position returns where the value is, or for an absent one, where it is missing.
func (v Value) Position() Position { return Position{v.doc.name, v.line} }

// Failf records a fault here, unless the document has one already.
func (v Value) Failf(format string, args ...any) { v.doc.fail(v.line, format, args...) }

// Check records err, if it is not nil, as a fault here.
func (v Value) Check(err error) {
	if err != nil {
		v.Failf("%v", err)
	}
}

// Present reports whether the file states the value.
func (v Value) Present() bool { return v.node != nil && v.doc.err == nil }

// Required records a fault if the value is absent.
func (v Value) Required() Value {
	if !v.Present() {
		v.Failf("%s is missing", v.name)
	}
	return v
}

// IsScalar reports whether the value is present, and neither a list nor a mapping.
func (v Value) IsScalar() bool {
	_, ok := v.node.(ast.ScalarNode)
	return ok && !v.blank()
}

// IsList reports whether the value is a list.
func (v Value) IsList() bool {
	_, is := v.node.(*ast.SequenceNode)
	return is
}

// IsMapping reports whether the value holds fields.
func (v Value) IsMapping() bool {
	_, is := v.node.(*ast.MappingNode)
	return is
}

// blank reports whether nothing follows the value's key.
func (v Value) blank() bool { return v.node == nil || v.node.Type() == ast.NullType }

// List returns a list's items. A lone scalar is a list of one.
func (v Value) List() []Value {
	if v.IsScalar() {
		return []Value{v}
	}
	list, ok := v.node.(*ast.SequenceNode)
	if !ok {
		if !v.blank() {
			v.Failf("%s must be a list: start each item with \"- \"", v.name)
		}
		return nil
	}
	var items []Value
	for _, n := range list.Values {
		item := v.doc.value("an item of "+v.name, lineOf(n), n)
		if !item.Present() {
			return nil
		}
		items = append(items, item)
	}
	return items
}

// Entry is a key of a mapping, with its value.
type Entry struct {
	Key   string
	Value Value
}

// Entries returns a mapping's own entries in order, and then those that "<<" merges into it.
func (v Value) Entries() []Entry { return v.entries(0) }

func (v Value) entries(depth int) []Entry {
	mapping, ok := v.node.(*ast.MappingNode)
	switch {
	case v.blank():
		return nil
	case !ok:
		v.Failf("%s must hold fields, written as name: value", v.name)
		return nil
	case depth > maxDepth:
		v.Failf("%s is merged into itself", v.name)
		return nil
	}
	var own, merged []Entry
	seen := map[string]bool{}
	for _, pair := range mapping.Values {
		line := lineOf(pair.Key)
		if pair.Key.IsMergeKey() {
			sources := []Value{v.doc.value(v.name, line, pair.Value)}
			if _, isList := sources[0].node.(*ast.SequenceNode); isList {
				sources = sources[0].List()
			}
			merged = nil
			for _, source := range sources {
				merged = append(merged, source.entries(depth+1)...)
			}
			continue
		}
		key := v.doc.value("a field's name", line, pair.Key).Text("")
		if seen[key] {
			v.doc.fail(line, "%.80q is stated twice", key)
		}
		seen[key] = true
		own = append(own, Entry{key, v.doc.value(key, line, pair.Value)})
		if v.doc.err != nil {
			return nil
		}
	}
	for _, e := range merged {
		if !seen[e.Key] {
			seen[e.Key], own = true, append(own, e)
		}
	}
	return own
}

// Fields returns a value, present or absent, for each of the names. A mapping with any other key is a fault.
func (v Value) Fields(names ...string) map[string]Value {
	fields := make(map[string]Value, len(names))
	for _, name := range names {
		fields[name] = Value{v.doc, name, v.line, nil}
	}
	for _, e := range v.Entries() {
		if _, known := fields[e.Key]; known {
			fields[e.Key] = e.Value
		} else {
			e.Value.Failf("unknown field %.80q; the fields here are %s", e.Key, strings.Join(names, ", "))
		}
	}
	return fields
}
