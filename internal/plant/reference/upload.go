package reference

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"mime"
	"mime/multipart"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"kestrel/internal/plant/part"
	"kestrel/oip"
)

// An import is a multipart form. Each file's name is a reference's id, and its field the name of the input. Files that
// follow each other with one name and different fields are the inputs of one part.

// rawType is the content type of a raw frame. Its parameters are datatype and shape.
const rawType = "application/x-tensor"

// DefaultInput is the name of a part's only input. A model with one input takes any name.
const DefaultInput = "image"

// Raw describes frames that have no header. The zero value is none.
type Raw struct {
	Datatype string
	Shape    []int64
}

// ParseRaw reads a datatype such as UINT8, and a shape such as 1080x1920x3.
func ParseRaw(datatype, shape string) (Raw, error) {
	raw := Raw{Datatype: strings.ToUpper(datatype)}
	size := int64(oip.ElementSize(raw.Datatype))
	if size == 0 {
		return Raw{}, fmt.Errorf("%.40q is not a datatype such as UINT8, UINT16 or FP32", datatype)
	}
	for _, text := range strings.FieldsFunc(shape, func(r rune) bool { return strings.ContainsRune("xX×, []", r) }) {
		dim, err := strconv.ParseInt(text, 10, 64)
		if err != nil || dim < 1 || dim > oip.MaxBody/size {
			return Raw{}, fmt.Errorf("%.40q is not a shape such as 1080x1920x3, of at most %d MiB", shape, oip.MaxBody>>20)
		}
		size *= dim
		raw.Shape = append(raw.Shape, dim)
	}
	if len(raw.Shape) == 0 {
		return Raw{}, errors.New("a raw frame needs a shape, such as 1080x1920x3")
	}
	return raw, nil
}

// Size returns the bytes of one frame.
func (r Raw) Size() int64 {
	size := int64(oip.ElementSize(r.Datatype))
	for _, dim := range r.Shape {
		size *= dim
	}
	return size
}

// ShapeText returns the shape as ParseRaw reads it.
func (r Raw) ShapeText() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(r.Shape), "[]"), " ", "x")
}

// ContentType returns the content type that describes such a frame, or any other file for the zero Raw.
func (r Raw) ContentType() string {
	if r.Datatype == "" {
		return "application/octet-stream"
	}
	return mime.FormatMediaType(rawType, map[string]string{"datatype": r.Datatype, "shape": r.ShapeText()})
}

// RawOf reads what ContentType returned.
func RawOf(contentType string) (Raw, error) {
	kind, params, _ := mime.ParseMediaType(contentType)
	if kind != rawType {
		return Raw{}, nil
	}
	return ParseRaw(params["datatype"], params["shape"])
}

// WriteInput adds one input of a reference to an import.
func WriteInput(form *multipart.Writer, id, input string, raw Raw, data io.Reader) error {
	w, err := form.CreatePart(textproto.MIMEHeader{
		"Content-Disposition": {mime.FormatMediaType("form-data", map[string]string{"name": input, "filename": id})},
		"Content-Type":        {raw.ContentType()},
	})
	if err == nil {
		_, err = io.Copy(w, data)
	}
	return err
}

// Upload is one reference of an import.
type Upload struct {
	ID    string
	Frame Frame
	// Class is set if its folder gives it one.
	Class string
	// Flaw says why it cannot be a reference, if so.
	Flaw error
}

// ReadUploads returns an import's references, one at a time. An error ends them.
func ReadUploads(form interface {
	NextRawPart() (*multipart.Part, error)
}) iter.Seq2[Upload, error] {
	return func(yield func(Upload, error) bool) {
		var current *Upload
		for {
			file, err := form.NextRawPart()
			if err == io.EOF { //nolint:errorlint // a wrapped EOF means that the form was cut short
				break
			}
			if err != nil {
				yield(Upload{}, err)
				return
			}
			// Part.FileName would drop the folders from the name.
			_, params, _ := mime.ParseMediaType(file.Header.Get("Content-Disposition"))
			id, input := params["filename"], params["name"]
			if current != nil && !current.continuesWith(id, input) {
				if !yield(*current, nil) {
					return
				}
				current = nil
			}
			if current == nil {
				current = &Upload{ID: id, Flaw: CheckID(id)}
			}
			if err := current.read(input, file); err != nil {
				yield(Upload{}, err)
				return
			}
		}
		if current != nil {
			yield(*current, nil)
		}
	}
}

func (u *Upload) continuesWith(id, input string) bool {
	return id == u.ID && !slices.ContainsFunc(u.Frame, func(in oip.Tensor) bool { return in.Name == input })
}

const maxInputName = 256

func (u *Upload) read(input string, file *multipart.Part) error {
	if len(u.Frame) == oip.MaxImages || len(input) > maxInputName {
		return fmt.Errorf("%.80q: a part has at most %d images, with names of up to %d bytes", u.ID, oip.MaxImages, maxInputName)
	}
	left := int64(oip.MaxBody - u.Frame.Size())
	data, err := io.ReadAll(io.LimitReader(file, left+1))
	if err != nil {
		return err
	}
	if int64(len(data)) > left {
		return fmt.Errorf("%.80q: %w", u.ID, ErrTooLarge)
	}
	tensor := oip.Tensor{Name: input, Datatype: "BYTES", Shape: []int64{1}, Data: data}
	raw, flaw := RawOf(file.Header.Get("Content-Type"))
	switch {
	case flaw != nil:
	case len(data) == 0:
		flaw = errors.New("the file is empty")
	case raw.Datatype != "":
		tensor.Datatype, tensor.Shape = raw.Datatype, raw.Shape
		flaw = raw.Fits(int64(len(data)))
	case cutShort(data):
		flaw = errors.New("the picture is cut short")
	}
	u.Frame = append(u.Frame, tensor)
	if u.Flaw == nil {
		u.Flaw = flaw
	}
	return nil
}

// ErrTooLarge is for images that no station could send.
var ErrTooLarge = fmt.Errorf("a station can send at most %d MiB for one part", oip.MaxBody>>20)

// Fits checks the size of a file that is to be such a frame.
func (r Raw) Fits(size int64) error {
	if size != r.Size() {
		return fmt.Errorf("it has %d bytes, but a raw frame of %s %s has %d", size, r.Datatype, r.ShapeText(), r.Size())
	}
	return nil
}

// CheckID reports whether a name can be the id of a reference.
func CheckID(id string) error {
	switch {
	case id == "":
		return errors.New("the file has no name, which is to be its id")
	case len(id) > part.MaxID:
		return fmt.Errorf("the name has %d bytes, and the limit is %d", len(id), part.MaxID)
	case !utf8.ValidString(id):
		return errors.New("the name is not UTF-8 text")
	}
	return nil
}

// ContentType returns the content type of one of a reference's inputs.
func ContentType(in oip.Tensor) string {
	switch kind := PictureType(in.Data); {
	case in.Datatype != "BYTES":
		return Raw{in.Datatype, in.Shape}.ContentType()
	case kind != "":
		return "image/" + kind
	}
	return Raw{}.ContentType()
}

// Ending returns the ending of a file's name for what ContentType returned.
func Ending(contentType string) string {
	if kind, ok := strings.CutPrefix(contentType, "image/"); ok && slices.Contains([]string{"png", "jpeg", "bmp", "tiff"}, kind) {
		return "." + kind
	}
	if strings.HasPrefix(contentType, rawType) {
		return ".raw"
	}
	return ".bin"
}
