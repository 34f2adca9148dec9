package references

import (
	"bytes"
	"errors"
	"io"
	"mime/multipart"
	"net/textproto"
	"strings"
	"testing"

	"kestrel/internal/plant/reference"
)

// A browser sends a quotation mark in a file's name as %22, and the command sends it as it is.
func TestAFileWithAQuotationMarkInItsNameIsAddedOnceByPageAndCommand(t *testing.T) {
	a, _ := twoAgents(t)
	addBothWays := func(name, content string) (added int) {
		var command, page bytes.Buffer
		fromCommand, fromPage := multipart.NewWriter(&command), multipart.NewWriter(&page)
		must(t, reference.WriteInput(fromCommand, name, reference.DefaultInput, reference.Raw{}, strings.NewReader(content)))
		file, err := fromPage.CreatePart(textproto.MIMEHeader{
			"Content-Disposition": {`form-data; name="image"; filename="` + strings.NewReplacer(`"`, "%22", "\r", "%0D", "\n", "%0A").Replace(name) + `"`},
		})
		must(t, err)
		_, err = io.WriteString(file, content)
		must(t, errors.Join(err, fromCommand.Close(), fromPage.Close()))
		for _, form := range []*multipart.Reader{multipart.NewReader(&command, fromCommand.Boundary()), multipart.NewReader(&page, fromPage.Boundary())} {
			got, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, reference.ReadUploads(form))
			must(t, errors.Join(err, got.Err()))
			added += got.Added
		}
		return added
	}
	if plain, picture := addBothWays("pipe.bin", "D 1"), addBothWays(`pipe 2".png`, "\x89PNG\r\n\x1a\n...IEND"); plain != 1 || picture != 1 {
		t.Fatalf("a file with a plain name is added %d times, and a picture %d times", plain, picture)
	}
	for _, name := range []string{`pipe 2".bin`, "pipe%222.bin", `größe 2".bin`, "two\r\nlines.bin"} {
		if added := addBothWays(name, "D "+name); added != 1 {
			t.Errorf("%q is added %d times", name, added)
		}
	}
}
