package ui

import (
	"crypto/sha256"
	"encoding/base64"
	"html/template"
)

// Part is a piece of a page that is rendered once for all visitors, and sent only to those who lack it.
type Part struct {
	id, hash string
	html     template.HTML
}

// Part renders a template as a part. The id must be unique in its page.
func (room *Room) Part(id, name string, data any) (Part, error) {
	html, err := room.execute(name, data)
	sum := sha256.Sum256([]byte(html))
	return Part{id, base64.RawURLEncoding.EncodeToString(sum[:6]), html}, err
}

// Place returns the part as this visitor needs it.
func (v *Visit) Place(p Part) template.HTML {
	if v.have[p.hash] {
		p.html = ""
	}
	return template.HTML(`<div id="`+template.HTMLEscapeString(p.id)+`" data-hash="`+p.hash+`">`) + p.html + "</div>"
}
